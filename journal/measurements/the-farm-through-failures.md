# The farm through failures

## The question

One machine can't cut a server's power, and has neither the packets' cost nor a store on many machines. **At 2 million changes a second on 16 servers, how long does each fault of a farm cost, and is anything lost or anybody evicted?**
