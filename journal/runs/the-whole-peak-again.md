# The whole peak, again

**The question** is [the first try's](the-whole-peak.md): does Hence answer 1.5 million calls a second from 40 million users, within 50 ms for reads and 100 for writes, for five minutes and through the loss of machines?
[49 machines](before-the-second-peak.md) now hold 14,300 for each that serves, so it takes 105 of those.
