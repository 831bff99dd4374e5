# The leader refused to relay an advance

**Found by** a tester of contents.

**How it showed.** A mount without the store wrote a batch with new bytes and known ones. It was evicted when another read its file. Below an overlay its sync hung.

**Cause.** The leader relayed only a batch's own pack and its remainder, and the batch could not end without its advance.

**Fix.** It relays every pack of an unsaved batch but a resident one.

**Tests.** `shard: relays::a_batchs_remainder_and_advances_are_relayed_too`.

**Cost.** None.
