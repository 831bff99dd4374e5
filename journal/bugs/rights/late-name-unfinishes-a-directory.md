# A name that was granted after a sync made its directory show the present

A call that is killed, or a rename that fails early, can leave a query for a name behind. If its holder was slow, the grant came after the mount's sync. The mount was then a writer again, until the name went back idle.

| Option | |
|---|---|
| Give such a name back when it comes | Others see the present in between, and for a second afterwards |
| Let the sync wait for the answer | It would wait for another mount, for up to two seconds |
| Ignore the answer, and release the directory | A grant that is logged after the release would stand with no owner who knows of it |
| **Withdraw the query, and wait for its answer** | Chosen. It costs one round trip, and only a sync that finds such a query |

The leader answers a withdrawn query with no right, unless its grant is on its way through the log. Then the sync gets the name, and gives it back with the others.
