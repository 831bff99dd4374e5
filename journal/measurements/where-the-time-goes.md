# Where the time goes

## The question

One machine can't hold 4,000 whole jobs, and has neither the packets' cost nor a real store. **When 4,000 workers each run one job on 16 servers, how far is that from the hardware's limit, and what do they wait for?**
