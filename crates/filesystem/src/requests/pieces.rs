//! The bytes that a read has brought.

use bytes::Bytes;
use deputy_client::Piece;

pub(super) fn total_length(pieces: &[Piece]) -> u64 {
    let length = |piece: &Piece| match *piece {
        Piece::Bytes(ref bytes) => bytes.len() as u64,
        Piece::Zeros(len) | Piece::Packed { len, .. } => len.into(),
    };
    pieces.iter().map(length).sum()
}

pub(super) fn join(pieces: Vec<Piece>) -> Bytes {
    let mut data = Vec::with_capacity(total_length(&pieces) as usize);
    for piece in pieces {
        match piece {
            Piece::Bytes(bytes) => data.extend_from_slice(&bytes),
            Piece::Zeros(len) => data.resize(data.len() + len as usize, 0),
            Piece::Packed { .. } => unreachable!("the host fetches contents"),
        }
    }
    data.into()
}
