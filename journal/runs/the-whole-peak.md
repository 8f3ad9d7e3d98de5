# The whole peak

**The question.** Does Hence answer 1.5 million calls a second from 40 million users, within 50 ms for reads and 100 for writes, for five minutes and through the loss of machines?
[49 machines](forty-nine-machines-again.md) held 12,000 for each that serves, so it takes 124 of those.

**The answer. No: the run failed.** The caches never became warm, and the cluster answered 400,000 a second at most, which is fewer than 49 machines do. No answer was wrong, of 40 million.
The hold and the loss of machines were not reached. [The output](the-whole-peak.txt) has every window.

**The method.** `scripts/fleet` on 124 serving and 69 storage machines and 62 drivers, all of 8 virtual cores, with 23 ledgers and default settings. The build was `release`, of 9e9c8b96 with the ledger's change of 2a311121.
There were 46 million users, of whom 40 million call, and an executor died every second. The disks held 772 GB, or 11 GB on each machine of 32 GB. No backup ran, as no machine could hold one.
The import took 175 s, the last of them on one store that had half of its time.

| | Warming, cut off | Offered | Answered | Pages that missed | Keys a cold page missed | A gateway's window, median |
|---|---|--:|--:|--:|--:|--:|
| First try | After 125 s, with 5 drivers done | 0.6 to 1.25 million | 304,000 to 398,000 | 53% | 32 | 26 |
| | | 1.5 million | 171,000 to 314,000 | | | |
| Second try | After 120 s, with none done | 0.4 to 1 million | 159,000 to 281,000 | 67% | 32 | 21 |

In the first, nearly every refusal named reads at a store, and all stores alike. Yet no thread was over 66% busy, and machines were 43%. Storage machines sent 55,000 packets a second.
At 1.5 million, 1,019 of the caches' 2,852 shards were emptied within ten seconds.

We guessed that packets were the limit. For the second try the serving machines were restarted with [a bound](the-whole-peak.patch) of 2,500 packets a second from each cache to the stores. That guess is neither shown nor refuted:
the stores had idled for five minutes, and now read 9 KB a request from disk where they had read 0.1.

## Mistakes

- **The conditions for going on said nothing of misses.** A cold page had missed 7 keys on 7 machines and 17 on 49, and nobody projected that, or the stores' load.
- **Warming was cut off by the clock,** with no sign of how far it had come, though an earlier run had shown that half-warm caches answer far less. It should have been let run.
- **The ramp was one run,** so it climbed on after the first step had failed, and emptied the caches that there were.
- The machines idled while the second build was made.
