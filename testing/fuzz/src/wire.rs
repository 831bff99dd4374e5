//! Bytes from the network: framing, then every decoder that a frame can reach.

use deputy_admin::Call;
use deputy_net::{Greeting, GreetingReply, Inbox, Purpose, ToClient, ToServer};
use deputy_proto::{Format, Request, decode, decode_records, encode, encode_records};
use deputy_replica::PeerMessage;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::shard::Arena;

const FRAME_LIMIT: usize = 1 << 16;

pub(crate) fn run(input: &[u8]) {
    read(input);
    let mut inbox = Inbox::default();
    for piece in input.chunks(1 + input.len() % 61) {
        inbox.extend(piece);
        loop {
            match inbox.next_frame(FRAME_LIMIT) {
                Ok(Some(frame)) => read(frame),
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
}

fn read(frame: &[u8]) {
    let _ = (Greeting::read(frame, Default::default()), GreetingReply::read(frame));
    if let Some(ToServer { request: Request::Batch(batch) | Request::BatchToVet(batch), .. }) =
        round_trip(frame)
        && let Ok(records) = batch.decode()
    {
        assert_eq!(decode_records(&encode_records(&records), Format::NEWEST), Ok(records));
    }
    round_trip::<ToClient>(frame);
    round_trip::<PeerMessage>(frame);
    round_trip::<Call>(frame);
}

/// Whatever is accepted can be sent on, and means the same to the next reader.
fn round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    let canonical = encode(&value);
    assert!(canonical == encode(&decode::<T>(&canonical).unwrap()));
    Some(value)
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![
        encode(&Greeting::new(Default::default(), Purpose::Sessions)),
        encode(&GreetingReply::new(Ok(()))),
    ];
    seeds.extend(Arena::samples().flat_map(|arena| arena.transcript.frames));
    let framed = |frame: &Vec<u8>| [&(frame.len() as u32).to_le_bytes()[..], frame].concat();
    let streams: Vec<_> = seeds.chunks(4).map(|frames| frames.iter().flat_map(framed).collect()).collect();
    [seeds, streams].concat()
}
