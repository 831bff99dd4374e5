# After a bounce, readers of saved names waited for the store (mended for near mounts)

**How it showed.** A batch of small writes bounced while the store was away. Another mount's `stat` of a saved file, which that batch had not touched, waited until the store was back.

**Cause.** The batch counted as ready once it was sent, so the answer to the recall was sealed to follow it. After the bounce it needed an upload. Handbacks are numbered, so every later one was stuck too.

**Fix.** A batch that may bounce is sent as before, but is ready only when it is saved (`client/src/stream/mod.rs`). What does not rest on it passes it, as it passes an upload.

**Test.** `sim: small_writes::a_saved_file_can_be_read_after_a_bounce…`. The extra commit evicts no holder that is suddenly far away, or pauses while commits are slow: `a_holder_of_a_small_write…`.

**Cost.** A recall or an unlock that does rest on such a batch waits for one more commit. That is any batch with small writes, or with bytes that the cluster has.

**What is open.** A mount that is 0.25 s or more away still goes by the old rule. The new one would add its round trip to a common recall, and [readers beside it wait too long as it is](../rights/many-round-trips-to-a-far-mount.md).
`…after_a_far_mounts_bounce…` is expected to fail. Moving a stuck handback ahead after the bounce would not do: one that does rest on the batch would still hold up the rest.
