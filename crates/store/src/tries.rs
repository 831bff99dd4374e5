//! Going through the [tries](crate::key) of a pack, while others add and delete some.

use deputy_proto::PackId;

use crate::StoreError;
use crate::format::Damage;
use crate::key::{Key, TryId};
use crate::store::Objects;

#[derive(Clone, Debug)]
pub enum Failure {
    NotFound,
    Damaged(Damage),
    Store(StoreError),
}

/// It ends only when none has been missed since the last listing, or a new listing shows nothing else. So a try that is
/// deleted meanwhile leads to the one that has outranked it.
pub struct Tries<'a> {
    objects: &'a Objects,
    pack: PackId,
    /// The next is last.
    queue: Vec<Key>,
    listed: Option<Vec<Key>>,
    must_list: bool,
    /// Of the first and the mirror. Nothing writes those later, so once one is missing there is no use in asking again.
    unasked: Vec<Key>,
    lacks_first: bool,
    /// Those that were there, even if damaged.
    pub met: Vec<Key>,
    has_read_any: bool,
    /// The first that was in a header, unless the store could not read one of them.
    pub damage: Option<Damage>,
    error: Option<StoreError>,
}

impl<'a> Tries<'a> {
    /// Begins with the `likely` one, which takes no listing. The others follow by rank, the highest first.
    pub fn new(objects: &'a Objects, pack: PackId, likely: Option<TryId>) -> Tries<'a> {
        Tries {
            objects,
            pack,
            queue: Vec::from_iter(likely.map(|id| Key { pack, id })),
            listed: None,
            must_list: true,
            unasked: [Key::first(pack)].into_iter().chain(Key::mirror(pack)).collect(),
            lacks_first: false,
            met: Vec::new(),
            has_read_any: false,
            damage: None,
            error: None,
        }
    }

    /// What `read` makes of the next try that it can read. It fails, rather than ends, if there was none, or if the store
    /// would not say of one.
    pub async fn next<T, F: Future<Output = Result<T, Failure>>>(
        &mut self,
        read: impl Fn(Key) -> F,
    ) -> Result<Option<T>, Failure> {
        while let Some(key) = self.next_key().await.map_err(Failure::Store)? {
            match read(key).await {
                Ok(found) => {
                    self.met.push(key);
                    self.has_read_any = true;
                    return Ok(Some(found));
                }
                Err(Failure::Damaged(damage)) => {
                    self.met.push(key);
                    self.damage = self.damage.filter(|_| damage != Damage::Unreadable).or(Some(damage));
                }
                Err(Failure::NotFound) => {
                    self.must_list = true;
                    self.lacks_first |= key.is_first();
                }
                Err(Failure::Store(error)) => self.error = Some(error),
            }
        }
        match self.error.take() {
            Some(error) => Err(Failure::Store(error)),
            None if self.has_read_any => Ok(None),
            None => Err(self.damage.map_or(Failure::NotFound, Failure::Damaged)),
        }
    }

    /// Whether it has passed over a try that is damaged, or a first try that is lost.
    pub fn has_met_harm(&self) -> bool {
        self.damage.is_some() || self.lacks_first && self.met.iter().any(|key| key.is_mirror())
    }

    async fn next_key(&mut self) -> Result<Option<Key>, StoreError> {
        if self.queue.is_empty() && std::mem::take(&mut self.must_list) {
            let listed = self.objects.later_tries(self.pack).await?;
            if self.listed.as_ref() != Some(&listed) {
                self.queue.extend(self.unasked.iter().chain(&listed).filter(|key| !self.met.contains(key)));
                self.listed = Some(listed);
            }
        }
        self.unasked.retain(|key| self.queue.last() != Some(key));
        Ok(self.queue.pop())
    }
}
