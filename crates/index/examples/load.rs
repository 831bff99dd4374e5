//! Times an index and a copy under the load of a farm that is twice the full size, without encoding or the network.

use std::hint::black_box;
use std::time::{Duration, Instant as Clock};

use deputy_index::{Config, CopyOutput, Event, Index, IndexCopy, Origin, Output, Times};
use deputy_proto::{
    Approval, Chunk, ChunkHash, ConnId, IndexNote, Instant, Note, PackId, PackStamp, Seq, SessionId, ShardId,
    SoundRead, Whereabouts,
};

const PACKS: u64 = 4000;
const CHUNKS: u64 = 350;
const CONFIG: Config = Config { grace: Duration::from_secs(180), patience: Duration::from_secs(2) };

fn mix(n: u64) -> u64 {
    let n = (n ^ n >> 30).wrapping_add(1).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let n = (n ^ n >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    n ^ n >> 31
}

fn hash(n: u64) -> ChunkHash {
    let words = [0, 1, 2, 3].map(|at| mix(4 * n + at).to_le_bytes());
    ChunkHash(words.as_flattened().try_into().unwrap())
}

fn pack(n: u64) -> PackId {
    PackId::in_lane(1, n, (n % 8) as u8)
}

fn batch(n: u64) -> PackId {
    PackId { shard: ShardId(1 + (n % 39) as u16), session: SessionId((n % 3900) as u32), batch: Seq(n) }
}

/// On a busy machine the wall clock says little.
fn cpu() -> Duration {
    std::thread::yield_now();
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

/// 10,000 questions a second, each with 14 known hashes and 26 new ones, which are then offered.
fn index() {
    let chunk = |n| Chunk { hash: hash(n), offset: n as u32, len: 1 };
    let lists = (0..PACKS).map(|it| (pack(it), Some((it * CHUNKS..(it + 1) * CHUNKS).map(chunk).collect())));
    let (lists, mut now) = (lists.collect(), Instant::default());
    let began = cpu();
    let mut index = Index::new(Times { serving: now, real: now }, 2, 0, CONFIG, lists);
    println!("a standby's lists are entered in {:?}", cpu() - began);
    let reads = (0..PACKS).map(|it| SoundRead { pack: pack(it), stamp: PackStamp(0), age: Duration::ZERO });
    index.handle(
        Times { serving: now, real: now },
        Event::Inherited { leader: 2, reads: &Vec::from_iter(reads) },
    );
    let (began, mut longest, mut answers) = (cpu(), Duration::ZERO, 0);
    let new = |number: u64| (0..26).map(move |at| (1 << 32) + 26 * number + at);
    for number in 0..100_000 {
        now += Duration::from_micros(100);
        let mut tell = |event: Event<'_>| {
            let (began, times) = (Clock::now(), Times { serving: now, real: now });
            index.handle(times, event);
            while let Some(output) = index.poll_output() {
                match output {
                    Output::RollCall(call) => {
                        let stamps = Some(vec![Some(PackStamp(0)); call.packs.len()]);
                        index.handle(times, Event::Called { number: call.number, stamps })
                    }
                    Output::Found { .. } => answers += 1,
                    _ => {}
                }
            }
            longest = longest.max(began.elapsed());
        };
        let known = (0..14).map(|at| mix(14 * number + at) % (PACKS * CHUNKS));
        let (asker, hashes) = (batch(number), Vec::from_iter(known.chain(new(number)).map(hash)));
        let origin = Origin::Copy { shard: asker.shard, number, awaited: Some(pack(0)), takes_detour: false };
        tell(Event::Find { origin, asker, hashes: &hashes });
        if let Some(earlier) = number.checked_sub(6000) {
            tell(Event::Offer { pack: batch(earlier), chunks: new(earlier).map(chunk).collect() });
        }
        if number % 500 == 0 {
            tell(Event::Tick);
        }
    }
    println!("index: {:?} a second, longest event {longest:?}, {answers} answers", (cpu() - began) / 10);
}

/// Batches of 150 hashes, of which it knows 125.
fn copy() {
    let (mut copy, mut now) = (IndexCopy::new(1, CONFIG.grace), Instant::default());
    let (known, mut other_work) = (800_000, vec![0u8; 4 << 20]);
    let mut ask = |number: u64, chunks: &[u64]| {
        now += Duration::from_millis(4);
        let hashes = Vec::from_iter(chunks.iter().copied().map(hash));
        // The shard's thread has other work in between.
        black_box(&mut other_work).iter_mut().step_by(64).for_each(|it| *it = it.wrapping_add(1));
        let began = Clock::now();
        copy.find(now, ConnId(0), batch(number), hashes);
        while let Some(output) = copy.poll_output() {
            match output {
                CopyOutput::Note(Note::Index { note: IndexNote::Find { number, hashes, .. }, .. }) => {
                    let answer = |&n: &u64| match n < known {
                        true => Whereabouts::Shared { pack: pack(n % PACKS), offset: 0 },
                        false => Whereabouts::Unknown,
                    };
                    let answers = Vec::from_iter(chunks[chunks.len() - hashes.len()..].iter().map(answer));
                    copy.on_found(now, number, &answers, &vec![200; answers.len()])
                }
                CopyOutput::Note(Note::Index {
                    note: IndexNote::AskApproval { number, packs, .. }, ..
                }) => copy.on_approval(now, number, &Approval { approved: packs, ..Approval::default() }),
                _ => {}
            }
        }
        began.elapsed()
    };
    (0..known / 1000).for_each(|it| _ = ask(it, &Vec::from_iter(1000 * it..1000 * (it + 1))));
    let mut times = Vec::from_iter((0..3000).map(|number| {
        let old = (0..125).map(|at| mix(125 * number + at) % known);
        ask(number, &Vec::from_iter(old.chain((0..25).map(|at| (1 << 32) + 25 * number + at))))
    }));
    times.sort();
    println!("copy: {:?} for each hash, in the median", times[times.len() / 2] / 150);
}

fn main() {
    copy();
    index();
}
