# Work that was kept, and not released

It has since been [merged](merging-the-unreleased-work.md). This entry is from before that.

Commit 73338cdf holds quotas, claims on jobs' trees, `add-shards`, a cache on disk and much work on speed. The commit after it restores the tree of 2a979389.

**Why.** Its tests failed now and then, and it narrowed a dozen promises. Meanwhile testers had found some seventy bugs in 2a979389, among them two ways past permissions and several losses of saved data. Mending those under 39,000 new lines would have delayed them, and hidden which change broke what.

Its own history ended at fdd3031e. Only that tree could be recovered, so it is one commit here.

**Its "format 7" is not the released one.** No build reads what it stored.

Its journal has fixes for bugs that the released tree has too. These are not brought over yet:

- `bug-late-name-unfinishes-a-directory.md`
- `bug-slow-greeting-leaves-sessions.md`
- The times of a directory beside a lost transaction, in `bug-lost-transaction-holds-up-lookups.md`
- The later parts of about fifty other entries, which `git diff 2a979389 73338cdf -- journal` shows, and of which only some have been read against this tree
