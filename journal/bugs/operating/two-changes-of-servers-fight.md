# Two `replace-server` commands fought, and put shards on a removed server

**How it showed.** Found while testing the operator's tools. Two at once made thousands of moves and never ended. One that was suspended and resumed put every shard back on a server that the other had removed, so the next restart waited for that.

**Cause.** A command chose its placements once, and sent them until they held. It looked for a rival only when it announced. Every test had one operator.

**Fix.** Each command announces a roster before it moves anything, and gives up as soon as it sees a greater one. A server refuses a placement on one that has left. A command that removes a server looks once more afterwards, since its rival may have sent a last placement just before.

**Tests.** `membership::a_change_that_another_has_overtaken_gives_up`, `no_shard_is_placed_on_a_server_that_has_left`. That last look has none.

**Cost.** The earlier command must be run again. `remove-server` takes two generations.
