# A user's overlay gave root's rights, and a run that was cut short published its cache

## The overlay

Below an overlay, a mount grants every capability over the ids of the caller's user namespace. It took that for the mounter's. But a user can mount an overlay in a namespace of their own, and reach it from the machine's, through `/proc/PID/cwd`. That has every id.

The kernel checks first, which hides the mistake for calls by path. For a descriptor it goes by the owner that it last heard of. So a user held a file by `O_PATH`, root took it over by `chown` on another mount, and the user's `chmod` made it setuid root. A directory did as well. With a file that was open for reading, the call was refused.

Now a caller in the machine's namespace gets the capabilities only if the request is root's. Test: `a_users_overlay_gives_no_right…`

## The cache

`deputy job finish` on the directory of a `deputy run` kills its command. A user's keeper took that for success, and published the half-written cache. Root's went by the command's status, even with `--failed`.
Now such an end counts as a failure for both. Test: `a_run_that_is_finished_from_outside…`
