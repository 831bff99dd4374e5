# Protocol transcripts

**Problem.** The simulator shows that answers are right, but not what was said to get them. Nobody could see what one call costs in messages,
and a change that added a round trip failed no test.

**Choice.** Scripts in text files with their transcripts beside them, as in etcd's `raft`, through the `datadriven` crate (`testing/transcripts`).
They have a small harness of their own, and not the simulator's: its random delays and elections would reshuffle every transcript at each change.
A call's cost is its wait over the round trip. The client's own count of blocking round trips would miss the shard's recall, which is half of most waits.

**What the first reading showed.** No wrong answer, and this waste. The figures are round trips, with no kernel in front.

| Script | Cost | Why |
|---|---|---|
| `sharing-handover` | 27 a job | While a writer counts as busy, each step of a path (`stat` the directory, look the name up, take the right) is a recall of its own. All but the first flush nothing. |
| `sharing-handover` | | A lookup of a name that another client has just made draws two recalls in turn, a flush and then a downgrade. `rmdir` asks for the name, and only then for the directory. |
| `sharing-ping-pong` | 9 | The same three recalls for the reader. The writer then has to recall the file that it replaces. |
| `reader-meets-writer` | 4 a listing | A glimpse for the `stat`, then another for the entries. |
| `split-directory` | 6 | A create beside a busy writer gets two glimpses before it asks for the name, even when its lookup says that it means to create. |
| `sharing-finished-tree` | 2 a file | Read rights go out by the handful, and are recalled one at a time. |
| `sharing-one-directory` | up to 6 | Names go back after 2 s. Removing one's own file later takes the directory from the other client, and has it split, all over again. |
| `create` | 4 | A first call waits in turn for a session, a right to read, a right to write, and inode numbers. |
| `sharing-nothing` | 1 or 2 | Every lock asks the shard, and first waits until the last unlock is saved. |
| `stuck-upload` | | Any grant to write a directory fetches inode numbers, even for a removal. |
