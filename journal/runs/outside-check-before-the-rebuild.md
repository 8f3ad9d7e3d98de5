# The outside check before the store, caches and flow control were rebuilt

These figures and runs were in the guarantees. [The later ones](outside-check.md) replace them.

### Against the limits

Commit 493e477, seed 204: the outside check kills and freezes executors, and kills, freezes or slows a ledger's leader or
backup, seven times each. It ran alone on 16 cores, with two rooms of clients, so the load was light.

| In milliseconds | Samples | Median | p99 | Worst | Limit |
|---|--:|--:|--:|--:|--:|
| A read, as executors are killed | 10,766 | 1 | 6 | 37 | p99 20 |
| A write, as executors are killed | 5,295 | 3 | 15 | 35 | p99 50 |
| A read, with executors frozen | 10,819 | 1 | 134 | 307 | p99 250 |
| A read, as a ledger's member fails | 61,620 | 1 | 5 | 518 |  |
| The longest write of each such failure | 42 | 407 | 649 | 649 | median 1,000, p99 1,500 |

The same run met every limit at 00db143 and 62da729 too. The limits for killed executors need cores to spare. With six clusters side by side,
most on four cores, they were **missed** by one of the three seeds at each commit. Reads' and writes' p99 were 26 and 71 ms at d107f13,
24 and 55 at 00db143, 26 and 48 at 62da729, and at 493e477 writes' was 59.

### On twelve machines

Commit 493e477, seed 203, on twelve one-core virtual machines with a thirteenth for the clients: 300 s, each fault
once. Eight hold storage, with three ledgers, and four have a gateway, a hub and executors. Partitions, freezes and outages lasted
5 to 15 s; "power loss everywhere" includes 7 s with no power. The two machines were still gone when the domain was destroyed. "To verify"
runs from the healing or the destruction to the start of the first `hence verify` that passed. One was started every 3 s.

| Fault | A read | A write | A barrier | To be seen | To verify |
|---|--:|--:|--:|--:|--:|
| *no fault* | 409 | 367 | 329 | 252 |  |
| Clocks jump three hours | 205 | 432 | 422 | 39 | 2,450 |
| Domain cut off | 336 | 553 | 1,073 | 991 | 3,307 |
| Domain destroyed | 345 | 531 | 795 | 366 | 11,780 |
| etcd frozen | 115 | 221 | 135 | 35 | 2,568 |
| Flapping partition | 563 | 544 | 1,387 | 953 | 2,665 |
| Machine frozen | 299 | 858 | 733 | 713 | 1,528 |
| One-way partition | 408 | 565 | 1,248 | 911 | 3,335 |
| Power loss everywhere | 10,288 | 10,344 | 10,344 | 30 | 4,391 |
| Power loss, one domain | 414 | 516 | 1,292 | 76 | 1,619 |
| Power loss, one machine | 142 | 503 | 218 | 453 | 3,360 |
| Slow disk | 236 | 875 | 345 | 210 | 1,492 |
| Two machines destroyed | 301 | 532 | 437 | 467 | 10,712 |

The same run at 62da729 had slower writes: 2,741 ms with the slow disk and 2,330 with the domain cut off, but also 1,114 with no fault.
That is **over the 1.5 s** allowed for a slow disk. That history was not kept; a mechanism that fits it [has been removed](../a-late-member.md#the-write-that-waited-2741-ms). At 00db143 those three were 363, 514 and 480.

### On one machine

Commit 493e477: the worst of seeds 108, 201 and 202, which have all 76 faults (201 has no hubs, and so 73). Each was run in two shares
with two rooms, all six side by side on four to six cores each. A fault lasts 2 to 4 s, or 14 to 24 s "for long", and one that stops service lasts
as long as that. Requests' time limit is outlasted on purpose, and a restored etcd waits for `hence ledger recover` on one ledger after another.
For the machines lost for good, "to verify" runs from a few seconds after the loss.

| Fault | A read | A write | A barrier | To be seen | To verify |
|---|--:|--:|--:|--:|--:|
| *no fault* | 45 | 53 | 97 | 23 |  |
| Add and drain storage | 139 | 218 | 142 | 51 | 905 |
| Corrupt two disks | 110 | 278 | 222 | 131 | 3,389 |
| Cut off a gateway's machine | 451 | 471 | 1,245 | 827 | 931 |
| Cut off a storage machine | 97 | 452 | 178 | 433 | 2,819 |
| Cut off a zone | 647 | 1,089 | 1,369 | 761 | 2,174 |
| Cut off a zone for long | 541 | 620 | 748 | 848 | 2,586 |
| Cut random links one way | 404 | 814 | 3,414 | 508 | 1,052 |
| Deafen a storage machine | 242 | 525 | 416 | 503 | 2,426 |
| Deploy | 59 | 204 | 184 | 93 | 1,001 |
| Deploy and roll back | 202 | 201 | 135 | 29 | 866 |
| Fail a member's disk | 126 | 238 | 155 | 108 | 2,628 |
| Fill a disk | 217 | 321 | 150 | 170 | 3,151 |
| Fill a member's disk | 119 | 201 | 234 | 118 | 2,439 |
| Flap a zone | 632 | 658 | 1,290 | 886 | 2,457 |
| Freeze a gateway | 461 | 507 | 1,238 | 24 | 988 |
| Freeze a ledger's backup | 104 | 546 | 562 | 509 | 1,776 |
| Freeze a ledger's leader | 75 | 590 | 619 | 581 | 1,970 |
| Freeze a storage node | 492 | 620 | 413 | 433 | 754 |
| Freeze a zone | 554 | 625 | 437 | 415 | 963 |
| Freeze a zone for long | 743 | 1,314 | 1,279 | 458 | 2,539 |
| Freeze all of etcd | 121 | 162 | 124 | 40 | 775 |
| Freeze etcd as a node returns | 78 | 132 | 142 | 82 | 1,244 |
| Freeze executors | 314 | 315 | 223 | 65 | 1,489 |
| Freeze two controllers | 41 | 120 | 177 | 36 | 1,801 |
| Freeze two hubs | 542 | 730 | 1,256 | 29 | 1,310 |
| Freeze two storage nodes | 724 | 712 | 517 | 495 | 1,282 |
| Hang a ledger's backup's disk | 51 | 439 | 459 | 441 | 1,437 |
| Hang all disks but a zone's | 78 | 3,706 | 3,743 | 63 | 744 |
| Hang all disks but two | 64 | 4,062 | 4,065 | 106 | 2,020 |
| Jump wall clocks | 56 | 164 | 145 | 145 | 630 |
| Kill a gateway | 223 | 287 | 1,267 | 31 | 1,411 |
| Kill a ledger's backup | 82 | 202 | 158 | 77 | 2,501 |
| Kill a ledger's leader | 104 | 191 | 140 | 95 | 2,422 |
| Kill a storage node | 79 | 392 | 154 | 96 | 2,138 |
| Kill a zone | 292 | 534 | 1,213 | 388 | 3,956 |
| Kill all controllers | 3,225 | 3,212 | 5,031 | 27 | 1,431 |
| Kill all of etcd | 97 | 359 | 294 | 68 | 1,895 |
| Kill an executors' machine | 249 | 249 | 1,224 | 30 | 1,319 |
| Kill everything | 1,139 | 1,223 | 1,877 | 54 | 1,597 |
| Kill everything, one disk old | 1,536 | 1,569 | 2,026 | 34 | 2,741 |
| Kill executors | 77 | 185 | 153 | 68 | 1,179 |
| Kill storage while etcd is down | 74 | 4,005 | 161 | 130 | 1,909 |
| Kill storage without etcd for long | 79 | 18,424 | 149 | 18,397 | 2,033 |
| Kill two controllers | 127 | 237 | 151 | 36 | 1,035 |
| Kill two hubs | 291 | 340 | 1,268 | 17 | 932 |
| Kill two storage nodes | 77 | 194 | 190 | 91 | 3,510 |
| Lose 20% of a machine's packets | 323 | 1,068 | 833 | 481 | 1,119 |
| Lose a zone for good | 261 | 385 | 1,093 | 82 | 9,402 |
| Lose power everywhere | 1,284 | 1,546 | 852 | 113 | 3,569 |
| Lose power in a zone | 333 | 693 | 1,310 | 385 | 3,738 |
| Lose two machines for good | 99 | 595 | 231 | 48 | 9,833 |
| Mayhem | 4,390 | 5,104 | 5,358 | 1,841 | 3,158 |
| Mute a storage machine | 104 | 458 | 438 | 410 | 2,741 |
| Outlast requests' time limit | 33,774 | 33,873 | 124 | 33,655 | 2,037 |
| Outvote a member with old disks | 3,644 | 4,612 | 274 | 4,486 | 1,285 |
| Replace every member at once | 4,519 | 4,856 | 3,901 | 93 | 2,830 |
| Restart gateways without etcd | 243 | 425 | 1,275 | 102 | 1,791 |
| Restart storage nodes in turn | 93 | 325 | 180 | 270 | 1,326 |
| Restore etcd from an old copy | 13,063 | 12,923 | 6,490 | 80 | 1,190 |
| Restore two old disks | 104 | 197 | 188 | 142 | 2,869 |
| Scale executors to zero | 4,362 | 4,383 | 3,363 | 34 | 982 |
| Scale executors up and down | 101 | 161 | 158 | 62 | 926 |
| Slow a ledger's leader's disk | 56 | 527 | 529 | 461 | 1,115 |
| Strand a leader | 1,006 | 765 | 816 | 745 | 2,312 |
| Strand an idle leader | 278 | 111 | 111 | 51 | 2,997 |
| Strand gateways under barriers | 1,016 | 701 | 1,989 | 927 | 1,446 |
| Strand gateways, reset controllers | 491 | 408 | 1,510 | 927 | 858 |
| Stutter two hubs | 447 | 347 | 669 | 248 | 1,235 |
| Stutter two storage nodes | 590 | 890 | 587 | 537 | 1,549 |
| Tear two disks | 87 | 346 | 197 | 67 | 2,831 |
| Wake a deposed leader | 103 | 1,399 | 122 | 1,350 | 929 |
| Wake a deposed leader, half deaf | 3,860 | 2,555 | 1,958 | 2,346 | 1,252 |
| Wake a deposed leader, half mute | 528 | 2,314 | 2,136 | 2,258 | 1,364 |
| Wipe members behind a newcomer | 462 | 3,613 | 2,253 | 941 | 4,780 |
| Wipe two disks | 98 | 243 | 193 | 78 | 2,924 |
| Wipe two disks as storage grows | 168 | 313 | 218 | 133 | 599 |

## The last checks

| Commit | Check | Operations | Acknowledged writes | Result |
|---|---|--:|--:|---|
| 762cf9c | Twelve machines, seed 20270104 | 259,896 | 74,929 | All 18 promises of that time kept |
| eee3b45 | Twelve machines, seed 14, 3 ledgers | 229,353 | 66,319 | All 20 promises kept |
| eee3b45 | One machine, seed 11, 1 ledger | 547,722 | 164,820 | The same |
| eee3b45 | One machine, seed 12, 2 ledgers | 518,432 | 154,975 | The same |
| eee3b45 | One machine, seed 13, 2 ledgers, 1 MB caches and ranges | 469,179 | 138,595 | The same |
| eee3b45 | [Simulation](../../docs/internals/simulation.md#long-runs), 200,000 seeds | | | **16 failed.** None gave a wrong answer; one lost saved records, with three disks harmed |
| cc71bcf | Twelve machines, seed 14 | 207,318 | 59,957 | All 20 promises kept |
| cc71bcf | One machine, seeds 11, 12 and 13, as above | 1,554,387 | 465,076 | The same, in all three |
| cc71bcf | Simulation, the same seeds | | | **5 failed:** three false alarms from `hence verify`, and two on time |
| 25759f5 | One machine, seeds 11, 12 and 13 | 1,588,867 | 478,131 | All 20 promises kept, in all three |
| 25759f5 | Simulation, the same seeds | | | **2 failed**, both on time, and both since fixed |
| 1164c3a | One machine, seed 108 | | 74,401 | **Failed** convergence: [stores refused a restored map](../an-outside-check.md#with-the-aimed-faults). Fixed in d107f13 and 9adee34 |
| fa754c9 | [200 machines](../fleet.md#faults-on-200-machines), 3,000 executors, beside 72,800 requests/s | 312,965 | 74,941 | All 23 promises kept |
| d107f13 | One machine, seeds 108 and 202, and share 2/2 of 201 | 1,051,332 | 302,637 | All 23 promises kept |
| d107f13 | One machine, share 1/2 of seed 201 | 46,943 | 13,600 | **Failed**, by a mistake of the check's (a) |
| d107f13 | The same, with the check mended | 223,426 | 65,176 | All 23 kept |
| 00db143 | One machine, seeds 108, 201, 202 and 204 | 1,482,983 | 429,305 | All 23 kept |
| 00db143 | Twelve machines, seed 203 | 306,234 | 89,171 | **Failed**, by a mistake of the check's (b) |
| 00db143 | Simulation, the same 200,000 seeds | | | **3 failed**, on time. Fixed in 62da729 |
| 62da729 | One machine, seeds 108, 201, 202 and 204 | 1,546,623 | 450,823 | All 23 kept |
| 62da729 | Twelve machines, seed 203 | 272,785 | 79,228 | All 23 kept |
| 62da729 | Simulation, the same seeds | | | **1 failed**, on time. Fixed in 493e477 |
| **493e477** | One machine, seed 108, with hubs, 2 ledgers, and 1 MB caches and ranges | 450,615 | 130,823 | All 23 kept |
| **493e477** | One machine, seed 201, with keys that last 90 s | 418,418 | 120,084 | All 23 kept |
| **493e477** | One machine, seed 202, with hubs, colocated roles and local routing | 436,276 | 125,630 | All 23 kept |
| **493e477** | One machine, seed 204, the faults that have limits on time | 240,011 | 72,955 | All 23 kept |
| **493e477** | Twelve machines, seed 203 | 322,276 | 94,516 | All 23 kept |
| **493e477** | [Simulation](../../docs/internals/simulation.md#long-runs), the same 200,000 seeds | | | All passed |

**(a)** After etcd was restored, `hence status` rightly asked for `hence ledger recover`. The check's operator had already left, as no
client had yet waited a second, so service never resumed and nothing was audited. Since 8c856b5 it stays until requests are answered.

**(b)** The last audit of "refusals" and "reused keys" picked the destroyed gateway until its minute was up, and left some 3,000 counters
unread. The other 21 promises were kept. With those counters read by hand from the same cluster, so were these two. Since ea1a29c the audit tries another gateway after 2 s.

Neither change touched a limit, the load or a seed, and each was reviewed by someone who did not write it.

No run on real processes has given a wrong answer or lost a write. Earlier ones failed on time: on a host that was
starved of CPU, replicas took up to 17 s to verify; a ledger that was moving as etcd froze stopped writes until it thawed;
and in [the first attempt on 200 machines](../fleet.md#runs-that-failed) some requests waited 23 s. [The journal](../an-outside-check.md)
lists the earlier runs on one machine.
