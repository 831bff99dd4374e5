# A first `deputy up` that was interrupted could not be run again

**How it showed.** Found while testing the operator's tools. After Ctrl-C at the wrong moment, each later `up` said that a disk belonged to another cluster.

**Cause.** The disks were formed before the description was written, and each try drew a new id.

**Fix.** The description is written first, as `cluster.draft`, and renamed last. A later run finishes the draft that it finds.

**Test.** `lifecycle::a_first_up_that_stopped_halfway…`

**Cost.** The second run keeps the first one's settings, and says so if it was given others.
