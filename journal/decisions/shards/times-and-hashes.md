# Times and hashes on the wire

**Times.** A `Timestamp` used to travel as the bits of an `f64`, because that is the only type that serde and postcard move as eight
bytes in one piece. It was correct under postcard alone: any codec that looks at a float would have damaged it.

Nanoseconds for each timestamp, in a loop that does nothing else (best of 3,000 passes over 4,000; a shared machine, so only a ranking):

| | Bytes | Encode | Decode |
|---|---|---|---|
| the bits of an `f64` | 8 | 1.3 | 1.1 |
| `i64`, as a varint | 9 | 9.3 | 7.0 |
| `postcard::fixint` | 8 | 7.4 | 8.6 |
| `[u8; 8]` | 8 | 6.5 | 3.8 |
| a byte string, with its length | 9 | 1.5 | 3.9 |

We had hoped for an integer that is as fast as the float, and found none. We chose `[u8; 8]`: it is the simplest, and the bytes on the wire and on disk
stay as they were. A create has four timestamps, so it should cost about 20 ns more on the client and 10 ns more on each replica. That was not measured end to end.

**Hashes.** Three values came from the standard library's `DefaultHasher`, which may change with any Rust release: the digest by which `fsck` compares replicas,
the shard to which a client moves a directory, and the ids by which servers find that they share a machine. In a cluster of mixed builds, `fsck` would have called
sound replicas different, and servers would each have counted a shared disk as their own. All three now use `proto/src/hash.rs`.

We tried XXH3 first, since packs use it. Directories then landed on other shards, and five of the simulator's scenarios failed: they take it for granted that
their directory `d` stays on shard 0. SipHash-1-3, from the `siphasher` crate, is what `DefaultHasher` happens to be today. So we took that, and no digest or placement changed.
