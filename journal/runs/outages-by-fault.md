# Outages by fault, and the faults that catch each rule

These tables of `hence-check` are of [an earlier release](outside-check.md).
The failovers' p99 of 628 ms missed its goal of 250. The two worst, in which a backup was replaced late, have not been traced.

## A ledger's member fails

`scripts/scenario failover` harms the leader or a backup of a cluster's only ledger 128 times, with a real etcd, while 16 sessions
write over HTTP. For each fault it takes the longest that any write waited. The whole node is hit, its store and relay too; `strace` slows its syncs.
Two clusters side by side shared the faults, on four cores and one disk of a busy machine. In milliseconds, with the higher of their medians:

| Fault, 16 times each | The leader: median | worst | A backup: median | worst |
|---|--:|--:|--:|--:|
| Killed | 111 | 201 | 86 | 258 |
| Frozen | 172 | 186 | 166 | 283 |
| Each sync takes 50 ms more | 120 | 315 | 126 | 230 |
| Each sync takes 2 s more | 182 | 314 | 165 | 729 |

Over all 128, **the median is 158 ms and the p99 628 ms**, against limits of 1 s and 1.5 s.
None of 276,495 requests needed its client to try again. While a new member is copying the history, a second fault costs up to
600 ms more. `--stalls` pauses members again and again, and [slows their disks in between](../a-late-member.md).

## Against the limits

The outside check kills and freezes executors, and kills, freezes or slows a ledger's leader, three times each. The whole cluster and
two rooms of clients had four cores of a busy machine.

```
Against the limits, ms                       samples            median               p99     worst
executors killed: a read                        5041                 1           8 <= 20        44
executors killed: a write                       2567                 3          17 <= 50        47
executors frozen: a read                        3843                 1        114 <= 250       284
a ledger's member fails: a read                13558                 1                 7        46
a ledger's member fails: its longest write         9       184 <= 1000       242 <= 1500       242
```

The limits for killed executors need cores to spare. With two cores for a cluster they do not hold: reads' and
writes' p99 are 31 to 70 ms and 61 to 164 ms. Nor do they with four cores and four rooms, [where the p99 is nearly as high with no kill](../what-a-killed-executor-costs.md).

## On twelve machines

Each figure is the **longest** that any one request waited, in milliseconds, from its first attempt to its final
answer, during the fault and for up to 10 s after. It is not a percentile. The check's clients try another gateway
every 200 ms, and some of their requests span ten functions. "To be seen" is the age of the oldest acknowledged write
that any request missed. The first row shows how much of each figure is the load itself.

Twelve two-core virtual machines, with a thirteenth for the clients: 380 s, each fault once. Eight hold storage, with three ledgers, and
four have a gateway and executors. Partitions, freezes and outages lasted 5 to 12 s; "power loss everywhere" includes 7 s with no power. The
two machines were still gone when the zone was destroyed. "To verify" runs from the healing or the destruction to the start of the first
`hence verify` that passed. One was started every 3 s.

| Fault | A read | A write | A barrier | To be seen | To verify |
|---|--:|--:|--:|--:|--:|
| *no fault* | 431 | 465 | 430 | 51 |  |
| Jump all wall clocks | 46 | 164 | 89 | 38 | 1,173 |
| One-way partition | 164 | 517 | 398 | 492 | 3,096 |
| Power loss everywhere | 8,152 | 8,137 | 8,698 | 26 | 3,088 |
| Power loss, one machine | 213 | 217 | 112 | 152 | 1,904 |
| Power loss, one zone | 273 | 375 | 944 | 208 | 2,114 |
| Power loss, serving machine | 253 | 226 | 1,141 | 32 | 565 |
| Serving machine frozen | 426 | 356 | 1,056 | 19 | 1,248 |
| Slow disk | 52 | 209 | 59 | 173 | 1,550 |
| Two machines destroyed | 86 | 247 | 161 | 206 | 12,321 |
| Two serving machines cut off | 509 | 259 | 1,221 | 524 | 2,511 |
| Zone cut off | 337 | 663 | 535 | 891 | 950 |
| Zone destroyed | 466 | 694 | 1,347 | 204 | 12,418 |

## On one machine

Each figure is the **longest** that any one request waited, in milliseconds, from its first attempt to its final
answer, during the fault and for up to 10 s after. It is not a percentile. The check's clients try another gateway
every 200 ms, and some of their requests span ten functions. "To be seen" is the age of the oldest acknowledged write
that any request missed. The first row shows how much of each figure is the load itself.

The 100 faults that the check then had, once each, in three shares with two rooms, side by side on two cores each. A fault lasts 2 to 4 s, or 14 to 24 s "for long", and
one that stops service lasts as long as that. Requests' time limit is outlasted on purpose, all disks are kept full for 18 s, and a restored
etcd then needed an operator. For the machines lost for good, "to verify" runs from a few seconds after the loss.

| Fault | A read | A write | A barrier | To be seen | To verify |
|---|--:|--:|--:|--:|--:|
| *no fault* | 166 | 154 | 89 | 19 |  |
| Abort an import | 293 | 307 | 106 | 26 | 985 |
| Add and drain storage | 417 | 841 | 734 | 138 | 1,313 |
| Corrupt two disks | 331 | 1,026 | 389 | 199 | 4,320 |
| Cut off a gateway's machine | 298 | 378 | 1,175 | 832 | 897 |
| Cut off a storage machine | 346 | 573 | 223 | 202 | 2,651 |
| Cut off a zone | 277 | 501 | 722 | 462 | 3,482 |
| Cut off a zone for long | 412 | 886 | 509 | 557 | 684 |
| Cut random links one way | 141 | 444 | 213 | 166 | 923 |
| Deafen a storage machine | 208 | 440 | 417 | 56 | 3,147 |
| Deploy | 161 | 659 | 121 | 45 | 1,593 |
| Deploy and roll back | 194 | 435 | 318 | 46 | 1,221 |
| Fail a member's disk | 232 | 504 | 174 | 135 | 3,985 |
| Fill a disk | 507 | 756 | 413 | 59 | 3,434 |
| Fill a member's disk | 150 | 678 | 577 | 164 | 1,642 |
| Fill all disks | 2,945 | 21,129 | 106 | 2,820 | 2,562 |
| Flap a zone | 634 | 1,272 | 1,262 | 882 | 4,568 |
| Flip a bit in three running stores | 341 | 399 | 177 | 33 | 3,706 |
| Flip a bit in three stores, restart | 637 | 792 | 102 | 671 | 1,141 |
| Freeze a gateway | 541 | 381 | 716 | 83 | 1,906 |
| Freeze a ledger's backup | 80 | 246 | 124 | 176 | 1,443 |
| Freeze a ledger's leader | 96 | 405 | 222 | 218 | 2,842 |
| Freeze a storage node | 108 | 225 | 138 | 58 | 3,876 |
| Freeze a zone | 283 | 525 | 613 | 544 | 1,936 |
| Freeze a zone for long | 950 | 988 | 679 | 73 | 1,406 |
| Freeze all of etcd | 173 | 479 | 182 | 69 | 1,485 |
| Freeze caches but not executors | 222 | 368 | 158 | 47 | 1,157 |
| Freeze etcd as a node returns | 149 | 573 | 159 | 68 | 1,663 |
| Freeze executors | 381 | 327 | 300 | 52 | 1,109 |
| Freeze gateways with answers due | 485 | 421 | 1,444 | 24 | 1,339 |
| Freeze two caches | 275 | 508 | 187 | 52 | 2,213 |
| Freeze two controllers | 196 | 520 | 67 | 56 | 1,534 |
| Freeze two serving machines | 736 | 679 | 710 | 8 | 958 |
| Freeze two storage nodes | 203 | 945 | 268 | 247 | 3,972 |
| Hang a ledger's backup's disk | 277 | 481 | 154 | 248 | 575 |
| Hang all disks but a zone's | 238 | 3,226 | 208 | 74 | 1,368 |
| Hang all disks but two | 76 | 3,958 | 3,920 | 94 | 606 |
| Import | 514 | 989 | 273 | 31 | 1,712 |
| Import amid mayhem | 2,657 | 4,336 | 902 | 2,805 | 1,773 |
| Import as a gateway is cut off | 447 | 392 | 1,182 | 862 | 341 |
| Import as a zone is cut off | 374 | 474 | 892 | 830 | 655 |
| Import as all controllers restart | 553 | 617 | 1,842 | 37 | 1,013 |
| Import as caches are frozen | 802 | 780 | 448 | 49 | 901 |
| Import as everything is killed | 1,828 | 1,918 | 528 | 41 | 1,357 |
| Import as storage grows | 365 | 865 | 458 | 346 | 2,429 |
| Import as two disks are wiped | 173 | 535 | 347 | 301 | 1,348 |
| Import as two storage nodes die | 686 | 599 | 587 | 294 | 1,784 |
| Import, then lose power | 2,204 | 2,663 | 673 | 144 | 4,223 |
| Import, then restore etcd | 11,971 | 12,239 | 11,861 | 34 | 751 |
| Import, then restore two old disks | 498 | 504 | 138 | 325 | 4,925 |
| Jump all wall clocks | 470 | 926 | 466 | 304 | 3,603 |
| Jump wall clocks | 126 | 443 | 127 | 80 | 2,032 |
| Kill a gateway | 258 | 263 | 1,130 | 30 | 609 |
| Kill a ledger's backup | 73 | 244 | 109 | 30 | 2,748 |
| Kill a ledger's leader | 254 | 489 | 226 | 173 | 3,268 |
| Kill a serving machine | 178 | 247 | 1,240 | 20 | 1,419 |
| Kill a storage node | 163 | 250 | 205 | 174 | 3,781 |
| Kill a zone | 336 | 498 | 709 | 397 | 1,325 |
| Kill all controllers | 2,944 | 2,936 | 4,392 | 32 | 3,398 |
| Kill all of etcd | 196 | 594 | 384 | 88 | 1,878 |
| Kill an executors' machine | 312 | 500 | 186 | 36 | 1,834 |
| Kill everything | 1,605 | 1,645 | 725 | 46 | 2,614 |
| Kill everything, one disk old | 2,791 | 3,005 | 2,889 | 101 | 4,403 |
| Kill executors | 75 | 191 | 116 | 46 | 792 |
| Kill storage while etcd is down | 146 | 3,147 | 174 | 2,927 | 4,683 |
| Kill storage without etcd for long | 122 | 19,919 | 86 | 142 | 2,908 |
| Kill two caches | 264 | 395 | 171 | 40 | 1,494 |
| Kill two controllers | 213 | 403 | 85 | 26 | 1,792 |
| Kill two serving machines | 439 | 495 | 1,179 | 25 | 1,852 |
| Kill two storage nodes | 351 | 431 | 251 | 67 | 5,034 |
| Lose 20% of a machine's packets | 522 | 747 | 469 | 313 | 1,741 |
| Lose a zone for good | 526 | 1,119 | 1,278 | 471 | 9,053 |
| Lose power everywhere | 1,772 | 1,969 | 2,208 | 159 | 4,803 |
| Lose power in a zone | 462 | 532 | 1,020 | 206 | 1,621 |
| Lose two machines for good | 341 | 837 | 232 | 130 | 9,244 |
| Mayhem | 4,463 | 5,040 | 4,801 | 4,778 | 1,912 |
| Mute a storage machine | 131 | 354 | 79 | 253 | 2,743 |
| Outlast requests' time limit | 33,507 | 34,112 | 193 | 33,420 | 3,562 |
| Outvote a member with old disks | 3,288 | 3,607 | 88 | 3,556 | 1,323 |
| Replace every member at once | 1,466 | 5,744 | 410 | 277 | 3,528 |
| Restart gateways without etcd | 847 | 814 | 1,131 | 74 | 2,497 |
| Restart storage nodes in turn | 247 | 669 | 377 | 303 | 1,886 |
| Restore etcd from an old copy | 8,865 | 9,034 | 235 | 91 | 966 |
| Restore two old disks | 100 | 351 | 283 | 62 | 3,458 |
| Scale executors to zero | 3,457 | 3,555 | 3,446 | 25 | 2,201 |
| Scale executors up and down | 318 | 258 | 386 | 55 | 1,808 |
| Slow a ledger's leader's disk | 149 | 348 | 205 | 259 | 2,259 |
| Strand a leader | 103 | 331 | 248 | 234 | 2,304 |
| Strand an idle leader | 143 | 470 | 93 | 73 | 2,465 |
| Strand gateways under barriers | 361 | 870 | 1,283 | 853 | 1,783 |
| Strand gateways, reset controllers | 335 | 288 | 1,803 | 876 | 2,225 |
| Stutter executors | 187 | 596 | 484 | 29 | 2,203 |
| Stutter two caches | 425 | 463 | 215 | 30 | 467 |
| Stutter two storage nodes | 110 | 370 | 332 | 356 | 897 |
| Tear two disks | 265 | 593 | 175 | 45 | 4,072 |
| Wake a deposed leader | 140 | 1,644 | 126 | 566 | 1,857 |
| Wake a deposed leader, half deaf | 134 | 1,671 | 153 | 789 | 1,964 |
| Wake a deposed leader, half mute | 948 | 1,795 | 1,818 | 555 | 1,808 |
| Wipe members behind a newcomer | 1,057 | 2,203 | 226 | 1,467 | 5,809 |
| Wipe two disks | 226 | 1,100 | 104 | 285 | 2,326 |
| Wipe two disks as storage grows | 146 | 342 | 280 | 56 | 633 |

## On a broken build

It catches rules 1 to 17, and ten of the later ones; the rest have not been tried. The runs for the first 17 were made before the store and the caches were rebuilt, with seed 7 and two rooms; [the journal](../an-outside-check.md#taking-aim)
also has the tries that missed.

| Rule | `--only` | Rounds | What broke, among other things |
|--:|---|--:|---|
| 1 | `strand a leader` | 2 | convergence: replicas differ for good |
| 2 | `idle leader` | 2 | durability |
| 3 | `strand a leader` | 4 | durability, reused keys |
| 4 | `replace every` | 6 | exactly once |
| 5 | `half deaf`, with one ledger | 6 | acknowledged keyless writes were lost, and replicas differ |
| 6 | `newcomer`, with one ledger | 6 | durability |
| 7 | `outvote` | 2 | durability |
| 8 | `outlast` | 1 | statuses |
| 9 | `wipe two disks,old disks` | 2 | convergence: stores never catch up |
| 10, 11 | `kill executors` | 3 | one snapshot, atomicity |
| 12 | `stutter,kill executors,freeze two storage,kill a zone` | 2 | counter, feed |
| 13 | `kill executors` | 1 | sessions |
| 14, 16 | `under barriers` | 1 | barriers |
| 15 | `kill executors` | 1 | progress |
| 17 | `reset controllers` | 4 | barriers |
| 18 | `kill a gateway` | 1 | refusals |
| 19 | `kill a gateway` | 1 | late writes |
| 35, 36, 37, 38 | `kill a gateway` | 1 | atomicity, and every kind of family |
| 40 | `deploy and roll` | 1 | statuses |
| 61 | `then restore two` | 1 | atomicity |
| 62 | `abort an` | 1 | imports |
| 64 | `import as a gateway` | 3 | imports |

Each rule was taken out whole, and not one place at a time. The second half of rule 8 is not reached: it takes a remove that arrives
after the stores' history has passed its snapshot, and by then these clients have had it applied by a retry. A scripted test
of the ledger covers it instead.
