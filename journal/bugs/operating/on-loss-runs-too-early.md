# H9: `--on-loss` leaves the mount read-only

**How it showed.** The command ran, its accept was refused, and it never ran again.

**Cause.** No loss can be accepted while another session has yet to end because of it. That end usually loses something, which ran the command again. If it lost nothing, nobody was told.

**Fix.** When such a session ends, the core announces the open loss again.

The oracle took any announcement for a new loss. It now lets one pass that repeats the open loss unchanged, at the moment when the client leaves a session.

**Test.** `client::replies::tests::a_loss_is_announced_again_when_it_can_be_accepted_at_last`. **Cost.** The command may run once more for one loss.
