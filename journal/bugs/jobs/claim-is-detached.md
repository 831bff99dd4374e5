# Another mount's rename detached a job's claim

The claim is mounted on its directory. When a lookup finds that a directory above has lost its name, the kernel drops that dentry, and detaches all mounts below. The job then reached its own tree as another mount would, and got `EBUSY`.

| Option | Verdict |
|---|---|
| Refuse such renames | A dead job would freeze all the directories above its own |
| Keep the old path true in the job | A stale answer |
| Mount the claim again | Working directories stay on the detached mount, so `getcwd` and `..` stay broken |
| **Have the kernel find the new name first** | Taken. It then moves the dentry, with its mounts |

Each lookup follows a getattr of its directory. There the daemon checks the next name on the way to the claim, and [leads the kernel](../../decisions/kernel/moved-directories.md#following-before-the-locks) if that has moved.
A rename between the getattr and the lookup counts as having come after both. If the old name has a new directory, the new path may lead through it, so the old dentry first gets a spare name.

It costs one more lookup in the client core for each such getattr.

## Wrong guesses

- That the daemon's own lookup would find the directory where it had just been. Under renames there and back it often did not, and the caller's lookup then detached the claim. That lookup is now told its answer, which harms nobody, since the kernel keeps no name.
- That an asynchronous mutex would do for taking turns. It wakes the next task under its own lock, and the mount polls a task inside its waker, so three threads hung the job.
- That a lookup could lead the kernel too. The daemon's own lookup then waited for the very one that was leading.

## What is left

Three threads that looked up the old path, beside 300 renames a second, still lost the claim in four runs of four. With 60 renames in one parent, 50 ms apart, they lost it in one of four.
One thread's lookup can move the dentry by itself, after another has passed its getattr. Between parents, a lookup beside such a move is given a second node.
And the kernel only *tries* for the locks that a move to another parent needs. If the job holds one just then, the directory gets a second node, without the claim.
