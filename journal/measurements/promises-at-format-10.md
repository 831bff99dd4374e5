# The promises at efacf328, with a fourth load

A tester of the core, who had written none of the product, ran the outside check on fresh seeds, and added a load to it. Its code is in commit 76ee1fe7, which the next commit reverts. `ADDED.md` there has the rules and their limits.

**Nothing that was confirmed or seen was lost, and no read gave a wrong byte,** in 25 runs on a busy machine. The builds of format 11 have not been through this check.

| Load | Runs | Faults | Result |
|---|---|---|---|
| Calls, episodes and heavy trees, from seeds 757331302 and 145371700 on | 11 | 510 | Four held, and five showed only known issues. Two met `EIO` from a linked `O_TMPFILE` under a quota, which has been mended since |
| Those two again, without that kind of call | 2 | | Held |
| Commons: shared directories that move, bundles and shared packs, with faults aimed at each | 12 | 321 | 70,184 changes, 351 orders to move a directory and 41 bundles. All held, but that a seal succeeds over another mount's lock |

The checker caught all 180 forgeries. The new load has first rules for 18 more promises, most of them in part, and 132 have none.
Of the orders to move, 345 came with a setting for tests that makes the balancer eager. No run took bundles through an override, an upgrade or S3.
