//! Replacing all tries of a settled pack by one that has only its live blocks.

use deputy_proto::PackId;
use deputy_store::format::{Damage, Salvage};
use deputy_store::key::{Key, NewKey};
use deputy_store::store::Objects;
use deputy_store::tries::{Failure, Tries};
use deputy_store::{BlockSet, fetch};

/// A rewrite holds a try in memory. No well-behaved client makes one this large.
pub(crate) const MAX_REWRITE_BYTES: u64 = 128 << 20;

/// Writes the new try, and returns the bytes that it saves, unless there is nothing to save. What may then be deleted is added to `garbage`: the old tries if
/// the store has confirmed the new one, and else that one, on which nobody else will ever rely.
pub(crate) async fn rewrite(
    objects: &Objects,
    pack: PackId,
    live: &BlockSet,
    garbage: &mut Vec<Key>,
) -> Result<Option<u64>, Failure> {
    let (mut tries, mut salvage, mut old_bytes) = (Tries::new(objects, pack, None), Salvage::default(), 0);
    let read = |key| async move {
        let slice = fetch::get(objects, key, 0..MAX_REWRITE_BYTES).await?;
        let found = Salvage::of(objects.checksum_seed(key), slice.bytes).map_err(Failure::Damaged)?;
        Ok((found, slice.object_bytes))
    };
    while let Some((found, bytes)) = tries.next(read).await? {
        salvage.add(found);
        old_bytes += bytes;
    }
    // Another collector has done it, or the listing had a try that was deleted already.
    if tries.met.len() == 1 && !live.is_little_of(old_bytes) {
        return Ok(None);
    }
    // What is missing may be behind that header. A try that can't be read just now may be sound.
    if let Some(damage) = tries.damage.filter(|&it| it == Damage::Unreadable || !salvage.has_all(live)) {
        return Err(Failure::Damaged(damage));
    }
    let new = NewKey::later(pack, &tries.met);
    let object = salvage.compact(objects.checksum_seed(new.key()), live).map_err(Failure::Damaged)?;
    drop(salvage);
    let freed_bytes = old_bytes.saturating_sub(object.len() as u64);
    let key = new.key();
    objects.put(new, vec![object.into()]).await.inspect_err(|_| garbage.push(key)).map_err(Failure::Store)?;
    garbage.extend(tries.met.into_iter().filter(|&old| key.outranks(old)));
    Ok(Some(freed_bytes))
}
