//! No damage to a checkpoint goes unnoticed.

use deputy_proto::ServerId;
use deputy_replica::checkpoint::{Header, Owner, read, write};
use deputy_replica::{Membership, Position};

use crate::ledger::Ledger;

fn sample() -> (Header, Vec<u64>, Vec<u8>) {
    let voters = vec![ServerId(4)];
    let members = Membership { era: 0, version: 3, placement: voters.clone(), voters, learners: Vec::new() };
    let header = Header { position: Position { term: 2, index: 9 }, members, cuts: Vec::new() };
    let (numbers, mut file) = ((0..120).collect(), Vec::new());
    let bytes = write::<Ledger>(&mut file, Owner::default(), &header, &numbers).unwrap();
    assert_eq!(bytes, file.len() as u64);
    (header, numbers, file)
}

#[test]
fn it_reads_back() {
    let (header, numbers, file) = sample();
    let found = read::<Ledger>(&file[..]).unwrap();
    assert_eq!((found.header, found.snapshot, found.bytes), (header, numbers, file.len() as u64));
}

#[test]
fn every_flipped_bit_is_noticed() {
    let (_, _, file) = sample();
    for bit in 0..file.len() * 8 {
        let mut damaged = file.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(read::<Ledger>(&damaged[..]).is_err(), "bit {bit}");
    }
}

#[test]
fn every_missing_stretch_is_noticed() {
    let (_, _, file) = sample();
    for start in 0..file.len() {
        for end in start + 1..=file.len() {
            assert!(read::<Ledger>(&[&file[..start], &file[end..]].concat()[..]).is_err(), "{start}..{end}");
        }
    }
}
