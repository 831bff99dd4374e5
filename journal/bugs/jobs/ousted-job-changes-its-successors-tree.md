# A job that was put out could change its successor's tree

**Found** by the check of the promises, with no fault. After `run --force` had put a job out and had itself ended, the first job's creates and writes were saved, until its daemon's next poll. A paused job could so overwrite its successor's saved results.

**Cause.** A change was checked only against the claim that its inode was stamped with. The successor had stamped the tree anew, and its claim had ended, so nothing seemed to stand in the way.

**Fix.** A client that has a claim also checks that one before it changes an inode with another stamp, or with none. That adds nothing to a change inside its own claim.

Test: `a_job_that_was_put_out_changes_nothing_after_its_successor_has_ended`. The simulator's judge of claims looks only for changes inside another client's live claim, so its random runs could not find this.
