# The whole peak

**The question.** Does Hence answer 1.5 million calls a second from 40 million users, within 50 ms for reads and 100 for writes, for five minutes and through the loss of machines?
[49 machines](forty-nine-machines-again.md) held 12,000 for each that serves, so it takes 124 of those.
