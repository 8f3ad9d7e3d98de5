# The rebuilt system, the first design and the peer, side by side

The runs behind [the tables at fixed rates](at-fixed-rates.md). Fixes that came after b2de15b were not measured.

| Name | |
|---|---|
| `new` | b2de15b |
| `old` | 3a8b790 |
| `app` | b2de15b, under Murmurline as of 3a8b790 |
| `peer` | The yardstick's `redis`, with Redis 7.0.15 and Node 20.20.2 |
| `e`, `w` | `evening.json` at 16,000/s, `wide.json` at 12,000/s |

A virtual machine with 32 AMD EPYC cores and one ext4 disk ran two lanes. `L0` had cores 0-7 and its driver 8-15; `L1` had 16-23 and 24-31.
The virtual cores waited 8.8, 2.2 and 2.6 s for the host in the three batches, which took 764, 672 and 610 s.

A line has its start (minutes and seconds), the seconds until the data was loaded and until the end, the verdict, anomalies, rate, CPU a
request and memory. `r` and `w` are reads' and writes' median, p99, p99.9 and worst window's p99, in ms. `b`, `v` and `lag` are the p99 of barriers,
visibility and the driver's lateness. Then come retries, refusals, misses, how busy the driver was, and the seconds at which failed windows began.

```text
e:new L0 55:25 load40 end148 PASS {} 16001/s 197.3us 2838MB r2.1/6/15.5/9.64 w8.91/16.5/26/20.5 b22.6 v13.5 lag2.06 retry0 ref0 miss0 drv0.28 bad[]
e:peer L1 55:25 load69 end173 FAIL {} 16011/s 347.6us 4199MB r4.28/16.8/28.7/32.3 w12/43.4/69.9/72.7 b32.3 v16.1 lag2.46 retry1375 ref0 miss0 drv0.32 bad[85]
e:old L0 57:53 load37 end146 PASS {} 16035/s 212.5us 6050MB r4.54/10.6/18.5/18.2 w9.27/17.1/29.8/24.5 b72.7 v24 lag2.23 retry0 ref0 miss0 drv0.29 bad[]
e:new L1 58:19 load36 end142 PASS {} 16012/s 191.1us 2707MB r2.1/5.22/10.6/6.49 w8.73/15.8/24.5/19.3 b22.6 v12.7 lag1.98 retry0 ref0 miss0 drv0.29 bad[]
e:peer L0 00:19 load62 end166 PASS {} 16019/s 346.7us 4197MB r4.37/16.1/29.2/19.7 w12/41.8/59.6/49.9 b31.6 v14.3 lag2.51 retry1278 ref0 miss0 drv0.3 bad[]
e:old L1 00:41 load35 end144 PASS {} 16025/s 214.6us 6014MB r4.46/10.4/16.8/11.3 w9.27/17.1/30.4/21.7 b72.7 v23.5 lag2.18 retry0 ref0 miss0 drv0.31 bad[]
e:new L0 03:05 load33 end140 PASS {} 16015/s 184.7us 2775MB r2.06/5.54/11.5/6.75 w8.73/15.8/20.9/17.1 b22.2 v13.5 lag2.06 retry0 ref0 miss0 drv0.28 bad[]
e:peer L1 03:05 load62 end165 FAIL {} 16009/s 336.3us 4192MB r3.44/14/25.4/25.4 w10.2/37.1/54/46.1 b27.5 v13 lag2.36 retry1263 ref0 miss0 drv0.3 bad[85]
e:old L0 05:25 load34 end142 PASS {} 16010/s 207.1us 6067MB r4.37/10/15.8/11.1 w9.09/16.8/30.4/28.7 b71.3 v23 lag2.1 retry0 ref0 miss0 drv0.28 bad[]
e:app L1 05:50 load33 end138 PASS {} 16016/s 205.8us 2642MB r2.27/5.65/11.1/6.89 w9.09/16.8/29.8/23.5 b23.5 v14 lag2.06 retry0 ref0 miss0 drv0.29 bad[]

w:peer L1 08:09 load170 end278 FAIL {} 11999/s 426.1us 8750MB r3.96/19.7/37.1/31.6 w13/50.9/81.9/83.5 b39.3 v18.5 lag3.25 retry1270 ref0 miss0 drv0.27 bad[25,40,45,60,75,85]
w:new L0 08:09 load228 end336 FAIL {} 12000/s 342.9us 3483MB r2.27/8.56/26.5/14 w9.09/56.2/132/140 b69.9 v14.3 lag2.88 retry0 ref0 miss0 drv0.24 bad[40,45]
w:app L1 12:47 load224 end334 PASS {} 12012/s 349.1us 3407MB r2.41/8.56/30.4/16.5 w9.09/18.5/38.6/23 b26 v15.5 lag2.83 retry0 ref0 miss0 drv0.25 bad[]
w:new L0 13:45 load226 end335 PASS {} 12021/s 329.5us 3530MB r2.23/8.23/27/16.1 w8.73/16.5/34.3/20.9 b23 v14.6 lag2.56 retry0 ref0 miss0 drv0.23 bad[]

w:peer L0 19:21 load179 end289 FAIL {} 12010/s 421.7us 8751MB r3.73/19.3/37.1/37.8 w12.5/49.9/78.7/75.6 b37.8 v18.2 lag3 retry1285 ref0 miss0 drv0.25 bad[25,30,35,60,65,85]
w:new L1 19:21 load232 end341 FAIL {} 12006/s 341.3us 3519MB r2.32/8.73/26/16.1 w8.91/18.9/48/56.2 b24.9 v14.6 lag2.56 retry0 ref0 miss0 drv0.24 bad[50]
w:peer L0 24:10 load169 end277 FAIL {} 12007/s 408.4us 8758MB r4.92/51.9/86.9/85.2 w15.8/86.9/129/132 b75.6 v30.4 lag4.2 retry1391 ref0 miss0 drv0.26 bad[0,5,10,15,20,25,30,35,40,45,50,55,60,65,70,75,80,85]
w:old L1 25:03 load181 end268 rc124 [ 181 s] preloaded 200000 users
```

The last run was cut off for time, before it could report.

**The lanes disturbed each other.** The load begins 4 s after the data is in. So `w:new`'s bad windows were 12:41 to 12:51 and 24:07 to 24:12, and
the other lane's runs ended, deleting their data, at 12:47 and 24:10. Both of `e:peer`'s, half of those in `w:peer`'s first two runs, and most of its third
run fell while the other lane was loading. Two lanes fitted the time, but left the verdicts unsettled.

**Wrong guesses.** We expected the rebuild to take over half off the CPU, and it took a tenth. These runs have no figures by role, so they do not say
where the rest goes. We also feared that cold memos would make the new app dearer than the old on `wide.json`, and it was not: 330 to 343 µs against 349.
