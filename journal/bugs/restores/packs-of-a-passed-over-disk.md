# The packs of a disk that was kept aside were collected

**How it showed.** Found by a tester of the operator's tools. Within 6 s of an override, the contents of the files that it had given up were gone. To go on with the kept disk later gave `EIO` for all but small files.

**Cause.** To the new history those packs belong to sessions that have ended, and no file has them.

**Fix.** A shard that enters an override's era notes the last session id before it. Until `deputy release-packs`, no pack of those sessions is deleted or compacted, since the other history may need any of them. Nor is any shared pack: that shard's census shows none as retired.
`status` says so, and stays healthy. To stop all collection would soon fill a farm's store.

**Cost.** Until the release, removing an older file frees no space, and shared packs pile up.

**What is left.** A file whose *removal* is given up comes back without its bytes, if those were collected before the override. Only a store that never deletes could prevent that, since a backup may be of any age. Reads give `EIO`, and `fsck` names the file.

**Test.** `overrides::the_packs_of_files_that_were_given_up_stay_until_they_are_released`.
