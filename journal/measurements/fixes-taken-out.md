# Do the judges see the worst bugs?

Neither the simulator nor `deputy check` had seen L1, L3 or W1 to W4. Each fix can now be taken out again, by `DEPUTY_PLANTED_BUG=NAME`, and the simulator's oracle then objects.
`make test` checks that: W1 in `a_mount_without_any_one_of_its_defences_is_caught`, and the others in `scenarios/judges.rs`.

| Bug | Name | Of 1,000 random seeds | The oracle's verdict in the aimed script | Why it takes one |
|---|---|---|---|---|
| [W1](../bugs/kernel/two-mounts-win-one-rename.md) | `Without(HideTargets)` | 14, with mounts | | |
| [L1](../bugs/shards/synced-rename-loses-the-file.md) | `GuessPortion` | 0 | *Fair:* a healthy client is evicted | A directory must move to the participant while two messages to that are held up |
| [L3](../bugs/restores/two-empty-disks.md) | `TrustOneDisk` | 0 | *Fresh:* a directory is shown as it was before a saved change | Random faults harm a second disk only when the third has everything. Otherwise the shard rightly waits for an operator |
| [W2](../bugs/rights/late-release-drops-a-lock.md) | `UnlockNamesake` | 0 | *Locks:* two clients hold one | Two open files get one name only from Linux's allocator, which the model lacks |
| [W3](../bugs/shards/file-left-behind-loses-its-order.md) | `HandOverBeforeMove` | 0 | *Prefix:* `DONE` is saved first | A rival must write through an open descriptor during a stalled move, and later have one slow upload |
| [W4](../bugs/contents/acknowledgement-passes-a-bounce.md) | `PassBouncedBatch` | 0 | *Fresh:* a file that was made is absent | A bounce must be the very next reply after a narrowed recall, to a distant client |

`GuessPortion` takes out only the stated portion, of L1's several fixes. The oracle stops at the eviction, which comes before any loss.
The first scripts for L3 and W2 failed on their own assertions, with no word from the oracle. So L3's now asserts last, and W2 has a second.
`deputy check` was not run with these planted.
