# A gateway waits for memory

**Problem.** A gateway took about 31 µs a request on one machine, against a floor of 14. The aim was to take a third off that. **It was missed.**

Its own code has no hot loop. Its hottest instructions are first touches: of a free block, a connection, and the call that a reply is for. Each has gone cold since the last batch.
