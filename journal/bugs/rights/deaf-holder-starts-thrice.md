# A deaf holder was given three starts

Found by simulator seed 1014 at 2174e274: a lookup waited over 6 s for a holder that could send but not receive, through two handovers.

**Cause.** Its first hello to another server said that it was in touch, which holds for 2 s after the last thing heard. That server became the leader, and restarted the recall's timeout.
A later hello, which said that it heard nobody, gave it a whole patience more, as any new connection does. That carried it into the next handover.

**Tried first:** to remember only far holders' early hellos. The seed passed, but three scenarios evicted a holder that was suddenly far away and did not know it yet. At that moment the two look alike.

**Fix.** A new connection gives no more time to a holder whose timeout has been restarted already, and whose hello says that it has heard no server for seconds.
It keeps what a new leader, a stall or a blackout gives everybody.

**Cost.** A holder that really comes back after such a silence has only the rest of that time to answer in. No scenario of a healthy mount changed.
The seed is the only test, and it fails without the fix only for as long as other changes leave its timing alone.
