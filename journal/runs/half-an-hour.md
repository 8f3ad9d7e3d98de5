# Half an hour at one rate

One run of 8fa9312 on a virtual machine of 8 cores, five for the cluster and three for the driver, with an executor killed every 20 s. The rate took a third of
those five cores, so **this is not the 70% of the top rate that was asked for**; the top rate has not been measured.

Memory levels off at about 2.8 GB after ten minutes. CPU a request drifts from about 160 µs to about 180, nearly all of it in executors (57 to 69). We did not
find out why; users' hides and blocks pile up over a run, and make pages dearer. [That was confirmed later](../one-walk-for-json.md#why-executors-get-dearer).

```
CORES=0-4 DRIVER_CORES=5-7 KILL_EVERY=20 scripts/measure -- --users 100000 --rate 9000 --seconds 1800 --window 120 --windows --threads 2

Imported 3,971,129 lines (721.71 MiB) into murmurline in 9.5 s
  at s  offered/s answered/s  refused     lost | p99 ms:    reads     cold   writes barriers refusals  visible send lag
     0       8985       8985        0        0 |              2.1      2.7     12.4     18.3      0.0      6.0      0.2
   120       9014       9014        0        0 |              2.0      2.4     12.3     18.2      0.0      5.9      0.2
   240       8988       8988        0        0 |              1.9      2.2     12.1     18.2      0.0      5.9      0.2
   360       8997       8997        0        0 |              2.0      2.4     12.3     18.4      0.0      5.9      0.2
   480       9006       9006        0        0 |              2.1      2.5     12.4     18.3      0.0      6.1      0.2
   600       8999       8999        0        0 |              2.0      2.5     12.3     18.4      0.0      5.9      0.2
   720       8989       8989        0        0 |              2.1      2.6     12.4     18.4      0.0      6.0      0.2
   840       8984       8984        0        0 |              2.1      2.6     12.4     18.3      0.0      6.3      0.2
   960       8991       8991        0        0 |              2.2      2.8     12.5     18.6      0.0      6.0      0.2
  1080       8995       8995        0        0 |              2.1      2.6     12.4     18.3      0.0      6.0      0.2
  1200       9012       9012        0        0 |              2.3      2.8     12.6     18.7      0.0      6.2      0.2
  1320       9000       9000        0        0 |              2.1      2.7     12.4     18.4      0.0      6.0      0.2
  1440       8985       8985        0        0 |              2.9      3.6     13.2     20.0      0.0      6.9      0.3
  1560       9010       9010        0        0 |              2.2      2.8     12.5     18.4      0.0      6.2      0.2
  1680       8987       8987        0        0 |              2.1      2.6     12.4     18.3      0.0      6.0      0.2

ms            answered  missed       p50       p90       p99     p99.9       max
reads         14322492       0      1.01      1.51      2.14      6.56     69.12
  cold ones     810145       0      1.09      1.70      2.67      7.84     54.78
writes         1820573       0      6.94     10.94     12.41     18.30     76.80
barriers         49906       0     13.12     17.15     18.43     23.68     62.72
visibility       32305       0      4.16      5.18      6.08     12.16     27.90
send lag      15673637       0      0.05      0.10      0.18      1.14     42.24

8996 requests/s and 8996 function calls/s for 1800 s; 4.8 KB an answer; 99.6% cache hits
6 retries, 0 refused, 0 unanswered, 0 unsent
27765 posts audited, 0 could not be
2 of 2 driver threads, 50 µs of CPU a request
100000 users with 100 follows each: 11.1 users for each request a second (the target has 27)
5.0% of requests were cold; 2% of cold pages and 0% of all were their user's first of the run
93% of the posts on pages were made in this run
2.0% of returning users' pages waited for a miss
--traffic-seed 14031931 draws this traffic again
Warning: pages take 132 s to turn over and the warm-up was 15 s, so caches are sent fewer changes than in a long run. Use --warm-up 132
PASS: no wrong answer
      at s answered/s      cores  memory MB     CPU µs   executor    gateway      store      relay      cache     ledger controller      agent
         0       8985       1.56       1752      174.2       56.9       43.3       22.0       18.6       16.7       12.0        4.6        0.3
       120       9014       1.47       1998      163.3       57.1       42.5       19.1       14.7       13.0       12.0        4.6        0.3
       240       8988       1.35       2131      150.2       54.0       39.6       17.2       13.0       11.5       10.6        4.1        0.3
       360       8997       1.49       2317      165.7       60.4       42.4       19.7       14.1       12.4       12.0        4.6        0.3
       480       9006       1.42       2615      157.8       57.9       40.2       19.2       12.8       11.4       11.8        4.2        0.3
       600       8999       1.50       2733      167.2       61.7       41.5       22.4       13.1       12.0       11.8        4.4        0.3
       720       8989       1.53       2754      170.3       65.9       42.7       18.4       13.6       12.7       12.0        4.7        0.3
       840       8984       1.50       2773      167.4       64.2       41.5       19.0       13.6       12.8       11.6        4.5        0.3
       960       8991       1.62       2744      180.4       69.5       44.5       21.0       14.4       13.5       12.6        4.8        0.3
      1080       8995       1.50       2830      167.1       63.9       41.5       19.6       13.3       12.5       11.8        4.3        0.3
      1200       9012       1.64       2786      182.3       70.1       43.4       23.9       14.1       13.3       12.6        4.7        0.3
      1320       9000       1.60       2795      177.3       68.6       42.7       22.2       14.0       13.1       11.9        4.6        0.3
      1440       8985       1.77       2841      197.4       76.9       47.1       24.3       15.6       14.6       13.5        5.2        0.3
      1560       9010       1.64       2849      182.4       71.8       44.1       21.2       14.5       13.6       12.4        4.7        0.3
      1680       8987       1.53       2869      170.7       66.6       40.9       21.4       13.3       12.6       11.4        4.2        0.3
CPU µs a request: 171.6 = executor 64.4 gateway 42.5 store 20.7 relay 14.2 cache 13.0 ledger 12.0 controller 4.5 agent 0.3
Disk KB a request: 0.63 read, 1.00 written
Memory at the end: 2836 MB
```
