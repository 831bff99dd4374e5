# A finished directory showed the present, if other programs on its writer's mount synced too

**Found by** a tester of the promises: 62 wrong `stat`s in 971 directories, with no fault. Each was wrong for up to a second after the writer's `syncfs`.

**Causes.** The same load in the simulator showed two.

- A reader's anchor had been proposed, but not applied, when the writer's query to finish came. The shard saw nobody to tell. The reader then got its anchor, and took the directory to be changing.
- A neighbour's sync asked to finish the directory at the very instant at which the writer was granted another name there. Its answer then counted for that name too, so the writer's own sync asked nothing.

**Fix.** The query waits for anchors that are being granted. The client orders grants and syncs by a count, and not by its clock. **Cost:** such a sync waits for one more entry of the log.

**Test:** `a_directory_is_finished_by_its_writers_sync…`. Its seeds 12 and 171 showed the two. With both fixes 3,000 pass.
