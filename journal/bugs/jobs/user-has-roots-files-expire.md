# A user had the cluster delete root's private files

**Found by** a tester of whole trees.

**How it showed.** After root's `run --user U --keep`, U moved a directory with one of root's in it into the job's. The cluster deleted all.

**Cause.** An expiry noted one user, who could cancel it and whose directories were emptied. For root's jobs that was root.

**Fix.** It also notes the user on whose behalf root has set it. Only that user's directories are emptied, and the top, which root has named. Only root can cancel it, as before.

**Cost.** Directories that root makes in such a job stay as `.deputy-left-N`. A server of format 10 drops the new field when it sets the time.

**Test.** `roots_keep_for_another_user_empties_only_that_users_directories`.
