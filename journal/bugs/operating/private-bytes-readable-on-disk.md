# Anybody could read private files from a server's disk or a directory store (S2)

**How it showed.** An ordinary user on a server's machine read root's files of mode 600: small ones from the log, large ones from a store in a directory.

**Cause.** Directories and files were made with the umask's modes.

**Fix.** A server makes its directories with mode 700. At each start it closes `log`, `log.damaged` and `checkpoints` again, since a restore may have opened them. It leaves the mode of
an existing `--data` alone: that may be a directory with other uses. A directory store has modes 700 and 600 throughout. The logs that `deputy up` and `mount.deputy` create have 600, since a mount
logs the paths of lost work. The server's unit sets `StateDirectoryMode` and `UMask`.

**Tests.** `other_users_cannot_read_logs_and_checkpoints_even_after_a_careless_restore` and `other_users_can_read_nothing_in_a_directory_store`.

**Cost.** All nodes that share a directory store must run as one user. A store that an operator has copied with wider modes is not closed again.
