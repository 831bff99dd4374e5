# After a restart of all servers, a reader waited for all of a writer's found bytes (open)

**Found by** a tester of the servers, on real processes. It came with 8a235b72, by reading.

**How it showed.** A job wrote one new file and then known ones, to a store that took 2 MB a second, and all servers were restarted. With 75 MiB unsaved, another mount's listing was unanswered after 70 s, in three runs of three. The build before had 12 MiB unsaved, and took 9.4 s. Without the restart it took 0.6 s.

**Cause, by reading.** Bytes that the index has found no longer count against a writer's room, so up to 128 MiB pile up behind one slow upload. A new era has them all uploaded at once. The bytes alone take 39 s, and the rest is uploads that time out in the store's queue and are sent again.

**Cures to try.** Count found bytes again while an upload is slow. Or have a new era upload them within the pace's window, or ask the new index for them.

**Also seen, with no restart.** With files of 1 MiB the listing took 4.0 to 8.6 s in five runs, against 0.3 to 1.6 s before. The mount uploaded two or three packs whose bytes were all known. The recall probably cuts a batch within a chunk. That is not traced, and files of 512 KiB don't show it.

**Test.** None yet.
