# An option could have no comma, and a long label could not be evicted

Found by testers of jobs and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `mount -t deputy` could not take `log=warn,deputy=debug` | The helper split at every comma | It honours double quotes, as mount(8) does | `a_mount_option_keeps_the_commas…` in `deputy/src/mount_helper.rs` |
| `evict --label` found no job whose label had over 256 bytes | A session keeps only that many | A cut label ends in a hash of the whole, and `evict` cuts its own in the same way. A plain cut would evict every job below that path | `jobs::of_two_jobs_below_a_very_long_path_one_can_be_evicted_by_its_label` |

**Cost.** None.
