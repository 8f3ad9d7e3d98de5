# Two tests of floods failed on crowded cores

**Found by** a trial of CI at low priority on a very crowded machine. The system was right in both.

**`strangers_streams_that_fill_the_buffers…`** keeps a user's upload open while 200 strangers connect in turn. That took 33 s, and a gateway gives a request 30 s to arrive.
The limit is now a parameter of the gateway's server, and its tests give it ten minutes. The test also checks that some stranger was closed, so that the buffers really filled.
With the test's process stopped for 97% of the time, it failed after 41 s under the old limit, and passed in 48 s under the new.

**`each_of_100_000_jobs…`** gave each thousand jobs 90 s, in turn. But any thousand may have the last job of the backlog, so the first wait was really for them all, and the log shows jobs still running when it ended.
In that test alone, each 90 s must now see some thousand finished, or a thousand more jobs run. Every job must still count exactly once.
That cause is read from the log. Beside 18 and 70 busy loops on three cores, both forms passed, in about 100 and 280 s.

**Cost.** Nothing.
