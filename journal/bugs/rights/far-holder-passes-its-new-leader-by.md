# A far holder was slow to greet a new leader again, and was evicted

Found by the simulator.

**How it showed.** In mount seed 131427675 at 8729fed, a mount is 1.23 s away when its leader hands over during a recall. The new leader's connections are reset twice, 1.5 s apart. The mount is healthy, and is evicted.

**Cause.** Each reset took a greeting with it. A client moves on to the next server after 0.3 s, so a far one is elsewhere when it hears of the reset, or hears who leads. It went back at once only to a leader that had welcomed it.
So the new one had to wait for its turn, 0.7 s each time.

**Fix.** It also goes back at once to a server that another has named as the leader (`client/src/session/link.rs`).

**Test.** `sim: patience::healthy::a_distant_holder_greets_a_new_leader_again_as_soon_as_their_connection_breaks`. Before, the holder was evicted in 9 of its 30 runs. The seed passes too.

**Cost.** If that leader has died, a far client's search takes up to 0.3 s longer each time that it is named. Resets that come so often that no greeting gets through still end in an eviction: the mount is then cut off.
