//! The hash for values that different processes compare.

/// SipHash-1-3 with a key of zeros, so no defence against an attacker. Unlike the standard library's hashers,
/// it is the same on every machine and under every compiler.
#[inline]
pub fn stable_hash(bytes: &[u8]) -> u64 {
    siphasher::sip::SipHasher13::new().hash(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_changes() {
        assert_eq!(stable_hash(b""), 0xd1fb_a762_150c_532c);
        assert_eq!(stable_hash(b"deputy"), 0x597a_4d8f_3407_76e2);
        assert_eq!(stable_hash(&[b'x'; 1000]), 0x1b47_c0cc_4dd2_1f05);
    }
}
