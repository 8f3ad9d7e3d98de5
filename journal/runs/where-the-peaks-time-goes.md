# Where the peak's time goes

**The question, written before the machines were borrowed.** Does Hence answer 1.5 million calls a second from 40 million users for ten minutes, through the loss of a serving machine, a leader and a zone's relays?
And which steps take a typical request's time, and the slowest 1%'s? [The last run at this size](the-whole-peak-again.md) collapsed, and [49 machines](the-peak-with-full-caches.md) have a third as many peers, so only the whole size can say.
