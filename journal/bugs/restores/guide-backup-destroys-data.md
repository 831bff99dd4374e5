# The guide's backup and restore could destroy saved data

**Found by** a tester of the operator's tools, who followed the steps word for word. Every command exited with 0.

| Set-up | What happened | Cause |
|---|---|---|
| The store had been moved by the guide's own steps, so its path was a link | The restore deleted the only copy of all contents | `cp -aT` copied the link, and `rm -rf` followed it |
| A second backup to the same place | All three logs were damaged after the restore | `cp -aT` merges, so an old log file lay before a gap |
| Another cluster in the same store | It lost every pack since the backup | The restore emptied the whole store |
| Snapshots of a running cluster, the store's last | Every file that was being replaced gave `EIO` | A dead pack is deleted within seconds, so the later store lacked what the earlier disks named |

**Fix.** No step deletes anything now: the restore moves the old state aside. Each copy follows links, takes only this cluster's part of the store, and goes into a directory that must not exist. Snapshots need the servers held from the first to the last. That held in the tester's control.

A grace for dead packs would also have mended the last row, but the store's marks would still be ahead of the disks, so the restore would need an override.

**Tests:** `the_guides_backup_follows_links…` and `the_guides_backup_is_not_merged…` run the guide's text. Snapshots have no test.
