# Looking at the marker less often

**The problem.** Each `PUT` was followed by a `HEAD` of the marker, so that [an empty bucket in the store's place](../../bugs/contents/empty-bucket-takes-uploads.md) would confirm nothing.
That doubled the requests for writes, put half of them on one key, and sent a whole pack again when the `HEAD` failed.

| Option | Verdict |
|---|---|
| Share one look among the uploads that end together | Not built. A worker ends about one a second, so there is nothing to share |
| Believe a look for a while | Not built. Long enough to save anything is long enough to confirm a sync into a wiped store |
| Believe it for a second, and look afresh only while a sync waits | Built first (1c52b200), and it lost data. Most of a job's packs go before its sync begins. One that went into an empty bucket within that second counted, a later sync confirmed it, and with the real disk back the file gave `EIO` |
| **Have a server look after each upload, for all mounts at once** | Chosen. It is exact |

So every write is followed by a look. While a sync waits, the mount looks by itself, and so do servers for their own writes.
For any other pack it asks a server, which looks at most 20 times a second, for all who have asked by then. The mount looks after all if that takes 0.3 s, or if it has made a connection since its own last look, which may lead elsewhere.

**What it costs.** A pack that no sync waits for counts up to 50 ms and a round trip later than with a look of its own, and a reader on another mount may wait for that.
A lone mount saves few requests. A service that closes every connection gets a `HEAD` for each `PUT`, as before.

**Temporary keys.** `init` could have left them out of `store.toml`, since they expire. It saves them with their token and says so: the file is read again each second, so they can be renewed, and nodes without keys would fail at once.

## A store that confirms what it has cut short

Garage 2.2.0, the only packaged build that we found, confirms an object though the write of its block to a full disk has failed. By reading its successor: it checks a checksum against the bytes that arrive, and lists sizes from its metadata, so neither would show that.
Only reading each pack back would, at twice the traffic. So the tests build 2.5.0 from source, with little optimisation and only the database that they use, and `every_pack_that_a_store_confirms_as_its_disk_fills_can_be_read` fails on 2.2.0.
That build took 11 minutes of processor time on a busy machine, once, and runs beside that of the tests.
