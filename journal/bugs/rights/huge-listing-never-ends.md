# A listing that fits in no reply never ends

**How it showed.** With over 1 GiB of names in a directory, or more than the servers' `--buffer-bytes`, a listing and `rmdir` did not return, and the mount logged nothing.

**Cause.** The reply ended the connection, at one end or the other, and the client sent its query again.

**A first fix** answered `EOVERFLOW`. But then only one who knew its names could empty such a directory, and any user could make one.

**Fix.** [Large answers come in parts](listing-is-one-reply.md), so there is no limit, and the error is gone.

**Tests.** `sim: parts::a_directory_that_fits_in_no_reply…`, `such_a_directory_can_be_removed…`, `such_a_directory_can_be_changed…` and `renames_that_fight_over_names…`.

**Cost.** `rmdir` fetches every entry, only to see that there are some.
