# Mounts kept a newer roster after a restore, and hung

**How it showed.** Found while testing the operator's tools. All disks were restored from before two replacements. Running mounts never dialled the restored servers, and hung once the only one that they knew was down.

**Cause.** A mount took only greater rosters, and dropped what those omit. No test both replaced and restored.

**Fix.** A mount takes the roster of the leader that welcomes it, whatever its generation. And when it has found no leader for 4 s, it tries the servers in its file too. That also serves [a mount that is behind](../operating/unused-mount-misses-new-servers.md). Trying them always would make each election wait for dials to servers that are long gone.

**Tests.** `servers::a_mount_finds_servers_that_were_replaced_and_are_restored…`, and those in `dialer/servers.rs`.

**Cost.** A mount that knows none of the servers waits 4 s. Its file must list one of them.
