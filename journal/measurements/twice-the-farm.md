# Twice the farm on the same servers

## The questions

One machine can't hold 3,900 whole jobs, and has neither the packets' cost nor a store on many machines. The only table at full size is [c956becc's](where-the-time-goes.md#the-full-size-c956becc), whose job did not end.

1. With no cap on the rate, where does the time of whole jobs on 16 servers go, and how far is that from the limit that those machines' round trip and `fdatasync` set?
2. Why are the last workers last?
3. Which of the cures that shortened waits on one machine still gain where packets are dear?
4. What does the changed build make, in turn with the old one on the same machines?
