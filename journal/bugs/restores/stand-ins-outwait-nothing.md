# Servers that were started elsewhere served beside those that were only cut off

**Found by** a tester of the operator's tools.

**How it showed.** Two of three servers and a mount lost the network and the store. They were started elsewhere from backups, or one was started blank and the other named in an override. Both sides then confirmed an exclusive create of one name.

**Cause.** 15 s without an answer to a beacon passed for death, though a server without the store serves for its store lease. An override counted only the servers named as stopped, and of three that can be only one.

**Fix.** A beacon's name now tells a reboot from a move. A server on another machine or address outwaits the store lease, unless running servers vouch for it. An override waits for that.

A first version had the override count such servers as stopped. It needed a file to outlast a restart, and did not cover the start from backups.

An override could still come before the server's first look at the beacons, as its test showed on a busy machine. "Not looked yet" is now an answer of its own. The override waits for it, and refuses if that server lacks the store.

**Tests.** `stand_ins::*` in the server's tests, and `twins::tests::only_a_server_on_another_machine_…`.

**Cost.** A cold start after most servers have moved takes 5 min 30 s in place of 15 s. So does the trial of a backup, an override beside a server that has just moved, and a reboot of machines without `/etc/machine-id`.

## A clone

Found by reading. One with the same `/etc/machine-id` and listening address passed for a reboot, as containers of one image would.

**Fix.** A site also has the machine's UUID, its first network card's address, and the inode number and birth time of the data directory. Within one boot and network namespace the disk does not count, since the port shows that the last process is dead.

**Tests.** `twins::tests::only_a_server_on_another_machine_address_or_disk_…` and the one after it. No real virtual machine was cloned.

**Cost.** A cold start or override takes 5 min 30 s for a server that has both rebooted and got another data directory.

**What is left.** A clone that is alike in all of those shows a server just what a reboot does. To outwait the lease after every reboot would close that, and break the promise that a cluster heals within a minute of a power cut. Two sites also pass for one by chance, once in 65,536.

**Since then,** [every reboot outwaits the lease](clone-passes-for-a-reboot.md).
