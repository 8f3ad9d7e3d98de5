# 49 machines, before the whole peak

**The question.** Do default settings now hold 12,000 requests/s for each serving machine within 50 and 100 ms, and 180,000 writes/s, with relays, caches and leaders light enough for four times the machines?
[The last run](forty-nine-machines.md) did not. Tunnels and busy hosts decide much of that, and one machine has neither.
