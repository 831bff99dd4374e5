# A lower limit on a request's pages split appends

**Found by** reading. With `fs.fuse.max_pages_limit` below 256, the kernel can send an append of few pieces in parts, between which another mount could append.

**Cause.** Outside a claim, only a list of over 112 pieces was joined, whatever the limit.

**Fix.** An append is joined unless `has_few_pieces` says that it fits, as in a claim. That takes the limit into account, and covers a plain `write` too.

**Cost.** None at the default. Below it, most appends are read from their callers' memory.

**Test.** `an_append_is_joined_if_it_may_not_fit_into_a_request`, of that choice alone. It was not run with a lower limit, which is a setting of the whole machine.
