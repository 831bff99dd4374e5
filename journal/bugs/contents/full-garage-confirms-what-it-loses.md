# A full Garage 2.2 confirmed what it lost

**How it showed.** Found by a tester of the store. Once Garage's data disks were full, every `fsync` succeeded, `status` was healthy, and 43 to 55 of 60 files could never be read.
Removing files to make room had the collector rewrite their neighbours' packs and delete the good tries, which destroyed 20 of 20 old files.

**Cause.** Garage 2.2.0 does not notice that the write of a block has failed. Deputy believed every receipt.

**Fix.** No write to S3 counts until it has been read back, beside the check of the marker. One that fails that is deleted, even a first try, since readers and collectors would take it for an outage.

| What is written | What is read |
|---|---|
| What takes the place of a good copy: a rewrite, a mending, a shelving, a shared pack, a census, marks | All of it |
| A client's upload, and the test of the store | The last 16 bytes of each MiB, and of the object |

| Considered for uploads | Why not |
|---|---|
| `HEAD`, or the receipt's tag | They come from the metadata, which is whole |
| The end alone | Garage writes an object's blocks of 1 MiB side by side. The last is short, and may fit where the others did not |
| All of it | It doubles the mounts' traffic |

The collector may delete a test's object before it is read. So a test that finds none tries again, and fails the third time.
A directory is not read back: its `fsync` reports a failure, and the page cache would answer the read.

| 60 files of 700 KB, on three nodes with room for 35 | Synced | Unreadable | `status` |
|---|---|---|---|
| Garage 2.2.0, before | 60 | 25 | healthy |
| Garage 2.2.0 | 35 | 0 | fails |
| Garage 2.5.0, before and after | 35 | 0 | fails |

2.3 and 2.4 were not tried. With a `block_size` under 1 MiB, an upload's samples miss some blocks.

**Tests.** `lost_writes::`, in the tests of packs, behind a gateway that confirms and loses.

**Cost.** One `GET` for each MiB that a mount uploads, for which Garage reads that block; no further round trip. Servers read all that they write once. Neither was timed.
