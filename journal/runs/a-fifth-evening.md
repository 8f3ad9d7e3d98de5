# A fifth evening

**The question, written before the machines were borrowed.** [The fourth evening](a-fourth-evening.md) nearly passed with 600 nodes. With default settings and the fix for a cut-off gateway's barriers, does it pass with 3,000:
no wrong answer, no lost write, no call failed by the growth, the shrink or the zone's return, no lapse of the lease of a running gateway that is not cut off, and barriers' p99 within 750 ms?

One machine cannot hold 3,000 loaded nodes. The machines are those of [the third evening](a-third-evening.md), so that the two can be compared.
