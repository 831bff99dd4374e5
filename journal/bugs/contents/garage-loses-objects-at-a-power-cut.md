# Garage loses confirmed objects at a power cut, without `chattr +S` (open)

**How it showed.** In [power cuts on separate machines](../../measurements/separate-machines.md#a-store-that-keeps-what-it-confirms).

**Cause.** In Garage 2.5.0, `metadata_fsync` gives SQLite `synchronous = NORMAL` (`garage_db`, `sqlite_adapter.rs`), and LMDB always has `NO_META_SYNC` (`lmdb_adapter.rs`). Its S3 layer has no call that syncs.

**Tried.** Later commits might push an upload's own to the disk. So each upload of 50 KB was followed by three empty writes and their deletions, and read back. After eight, the store's ext4 was shut down without flushing. That was done eight times, with both fsync settings on:

| Database | Confirmed | Lost |
|---|---|---|
| LMDB | 64 | 0 |
| SQLite | 64 | 8 |

So it fails for SQLite, at seven writes for one. LMDB had lost objects in only one cut of ten, so its row proves little. A read is answered from memory, and shows neither the settings nor the flag.

**What holds.** Deputy starts no Garage. The store that `deputy up` makes is a directory, in which a pack and its name are synced before they count. The guide gives Garage's settings.

**Test.** `s3::a_synced_pack_outlasts_a_power_cut_of_a_garage…` is expected to fail. Its database has a disk of its own, so that no other sync carries the commit along.
