# The independent cases, after the fixes at the limits

Each case repeats a bug that 424dc34a had. They ran once, on the release build of 3c245107, whose profile was not trained again. Those at the limits ran five at a time, each on six or eight cores of its own.

| Cases | Passed | The rest |
|---|--:|---|
| Lost data | 18 of 18 | |
| Leaks | 18 of 19 | `two_builds_leave…` cannot set itself up, as it waits for a 422 that pages no longer give |
| Wrong answers | 38 of 39 | `slow_sweep_drops…` cannot set itself up, as no renewal straddles its date |
| Outages in plain use | 26 of 26 | |
| Other promises | 14 of 14 | |
| The limits | 21 of 22 | `calls_wait_long_for_old_expiries` fails: a read waited 24 s |

Three of those passes took a second run. The console's case failed to delete its browser's folder, and that of going back by a backup had not been given the next release's program.
That of a returning zone found six cores too busy, as 22% of reads were refused before its fault. On sixteen none was refused, before or after.

`upgrade_on_a_full_disk_stops_reads` passes because the upgrade is refused, which the case allows.

**Not run:** the 307 cases of bugs that were fixed earlier, apart from some near each change, and most cases of the limits at ten times their size.
Many of the new unit and simulated tests were not run against the old code. For those fixes the evidence is the case, which failed before and passes now.

## What the fixes cost

`steady.json` ran at 20,000 a second on eight cores, in turns with the build before these fixes. No cost shows above the noise. No higher rate was tried.

| Turn | b913864f: CPU µs a request | Its cores' wait for their host | 3c245107: CPU µs a request | Its cores' wait for their host |
|--:|--:|--:|--:|--:|
| 1 | 144.1 | 3 s | 148.5 | 1 s |
| 2 | 145.4 | 3 s | 164.5 | 53 s |
| 3 | 160.4 | 19 s | 143.2 | 3 s |

**The new build's second run failed,** as reads' p99 was 23.5 ms in one window. That was the run in which the host took most, but the wait is not known by window. The other five kept the limits.
