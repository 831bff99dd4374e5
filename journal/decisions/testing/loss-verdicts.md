# The admitted ways to lose data, and what became of them

The documents admitted these at af270e7. [The wrong answers](kernel-verdicts.md) have a list of their own.

| | What | Verdict |
|---|---|---|
| 1.1 | Before Linux 6.18, `syncfs` succeeds after SIGKILL to all of a mount's processes | [Mended](../../bugs/kernel/syncfs-succeeds-after-a-kill.md), but **open** for stores through mappings |
| 1.2 | The keeper misses a caller of `syncfs` | [Mended](../../bugs/jobs/keeper-misses-a-running-caller.md), but for the two rare callers named there |
| 1.3, 1.4 | Disks are restored from a backup | [Mended](../../bugs/restores/restored-disks-go-back-in-time.md), but **open** for a backup newer than the last mark |
| 1.5 | After `umount`, `sync -f` succeeds on the bare directory | Outside the promises: that syncs another file system. The daemon saves first, or logs it and exits with 1 |
| 1.6 | A loss is forgotten at a reboot | Outside the promises: no descriptor or program outlives a reboot, and no sync had confirmed that work |
| 1.7 | Replicas of one build differ within a leader's last entries; two builds accept a batch with different effects | [Mended](../../bugs/replication/lone-refusal-becomes-the-standard.md) for a follower that refuses too much, and a leader that accepts too much. **Open** for different effects. That takes another bug, or a mix of builds |
| 1.8 | An override gives up a retirement, or removals whose packs are collected | [Mended](../../bugs/restores/holes-are-shared-after-an-override.md) for new files. Files that come back without their bytes give `EIO`, which the override accepts. A census of the abandoned history [no longer counts](../../bugs/contents/census-outlives-its-history.md) |
| 1.9 | A sync rests on a shared pack that is lost already | [Mended](../../bugs/contents/sync-rests-on-a-lost-shared-pack.md) |
| 1.10 | Garage loses what it confirmed, without `chattr +S` | Outside the promises: a store must keep what it confirms |
| 1.11 | Any client can delete packs, or take the sessions of one with its certificate | Outside the promises: a certificate allows removing every file anyway |
