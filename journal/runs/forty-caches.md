# Forty small caches

One run of 8fa9312 on one virtual machine of 8 cores, seven for the cluster and one for the driver. **3a8b790 was not run beside it**; an independent
check had measured 1,027 µs for it on another machine. The goal is 350 µs, and is missed.

```sh
CORES=0-6 DRIVER_CORES=7 EXECUTORS=40 scripts/measure --serving 40 --cache-mb 32 -- \
  --users 500000 --rate 6000 --cold 0 --warm-up 60 --seconds 60
```

| CPU µs a request | Executors | Caches | Gateways | Relays | Stores | Ledgers | Controllers, agents |
|--:|--:|--:|--:|--:|--:|--:|--:|
| **591** | 193 | 109 | 94 | 94 | 69 | 17 | 16 |

Nothing was refused. Reads took 0.64 ms at the median and 7.3 ms at p99, but 31.5 ms in the worst window, so the run failed its limits.
Barriers' p99 was 110 ms, and the cluster used 5,965 MB. 85% of keys hit, and 19% of returning users' pages waited for a miss. Pages take 985 s
to turn over here, so caches were sent fewer changes than in a long run. Each gateway gets 150 requests a second, too few to gather any.
