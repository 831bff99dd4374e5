//! Times the events that may keep the index's thread for long, with a catalogue of a whole farm's size.

use std::time::Duration;

use deputy_index::{Config, Event, Index, IndexJob, Origin, Output, Times};
use deputy_proto::{Chunk, ChunkHash, Instant, PackId, PackStamp, ShardId, SoundRead};

const PACKS: u64 = 4000;
const CHUNKS_PER_PACK: u64 = 350;
const HASHES_PER_QUESTION: u64 = 256;

/// The time for which this thread has run. A busy machine's waits are left out.
fn thread_time() -> Duration {
    std::thread::sleep(Duration::from_micros(1));
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

fn main() {
    let times = |millis| {
        let now = Instant::default() + Duration::from_millis(millis);
        Times { serving: now, real: now }
    };
    let hashes =
        Vec::from_iter((0..2 * PACKS * CHUNKS_PER_PACK).map(|n| ChunkHash::of([&n.to_le_bytes()[..]])));
    let packs = Vec::from_iter((0..PACKS).map(|n| PackId::shared(1, n)));
    for (case, has_reads, new_percent) in [("warm", true, 0), ("half new", true, 50), ("no reads", false, 0)]
    {
        let config = Config { grace: Duration::from_secs(180), patience: Duration::from_secs(2) };
        let mut index = Index::new(times(0), 2, 0, config);
        let began = thread_time();
        index.handle(times(0), Event::SharedPacks(packs.clone()));
        while let Some(output) = index.poll_output() {
            let Output::Job(IndexJob::ReadList(pack)) = output else { continue };
            let first = packs.binary_search(&pack).unwrap() as u64 * CHUNKS_PER_PACK;
            let chunk = |n| Chunk { hash: hashes[(first + n) as usize], offset: n as u32, len: 1 };
            let list = Some((0..CHUNKS_PER_PACK).map(chunk).collect());
            index.handle(times(0), Event::Listed { pack, list, stamp: None });
        }
        let listing = thread_time() - began;
        let read = |&pack| SoundRead { pack, stamp: PackStamp(1), age: Duration::ZERO };
        let reads = Vec::from_iter(packs.iter().filter(|_| has_reads).map(read));
        index.handle(times(0), Event::Inherited { leader: 2, reads: &reads });

        let (mut call, began) = (None, thread_time());
        let questions = (1 << 20) / (HASHES_PER_QUESTION + 8);
        for number in 0..questions {
            let hash = |n: u64| {
                let known = PACKS * CHUNKS_PER_PACK;
                // Half are neighbours, as in a first revision, and half are scattered, as edited files are.
                let at = number * HASHES_PER_QUESTION + n;
                let at = if n.is_multiple_of(2) { at } else { at * 7919 } % known;
                hashes[(at + if n * 100 < new_percent * HASHES_PER_QUESTION { known } else { 0 }) as usize]
            };
            let shard = ShardId(1 + (number % 39) as u16);
            let origin = Origin::Copy { shard, number, samples: 0, takes_detour: false };
            let hashes = Vec::from_iter((0..HASHES_PER_QUESTION).map(hash));
            let at = if number + 1 == questions { 2000 } else { 1 };
            index
                .handle(times(at), Event::Find { origin, asker: PackId::shared(9, number), hashes: &hashes });
            while let Some(output) = index.poll_output() {
                if let Output::RollCall(it) = output {
                    call = Some(it);
                }
            }
        }
        let (call, asking, began) = (call.unwrap(), thread_time() - began, thread_time());
        let stamps = Some(vec![Some(PackStamp(1)); call.packs.len()]);
        index.handle(times(2000), Event::Called { number: call.number, stamps });
        let mut events = vec![thread_time() - began];
        for tick in 1..40 {
            let began = thread_time();
            index.handle(times(2000 + 50 * tick), Event::Tick);
            events.push(thread_time() - began);
        }
        let (longest, all) = (events.iter().max().unwrap(), events.iter().sum::<Duration>());
        let answers =
            std::iter::from_fn(|| index.poll_output()).filter(|it| matches!(it, Output::Found { .. }));
        println!(
            "{case}: lists {listing:.2?}, questions {asking:.2?}, answering {all:.2?}, longest event {longest:.2?}, {} answers",
            answers.count()
        );
    }
}
