# A review of the tests that changed

An independent review read every change to an existing test or checker from b913864f to 0a8a12b0, and held each against the promises. Its verdicts are model-labelled.
They come from reading alone. A build to try the first remedy below was given up, as the machine was overloaded.

One checker now excuses more than the promises do, and two tests show less than they should. No test was found to hide a bug that the code has now.

| Test or checker | Change | Verdict |
|---|---|---|
| Simulation, `keeps_to_its_window` | Excuses a late write that joins data with no date | **Too loose**; see below |
| Simulation, `is_late_for` | Excuses a write that saw its key's end moved to before its own time | Looser, and right. That write is the first after a date, which begins the key anew |
| `many_callees_read_under_a_sessions_large_write` | Lost its clock | **Too loose**; see below |
| `a_call_is_not_run_again_by_code…` | Also takes a 404 | Right, as a later call gets that too, but **incomplete**; see below |
| A deploy renames a running guarded call's function | Demands a later call's status, not a rerun | Looser than the expected failure, and right: the function is gone |
| The founding of etcd | Two tests replace an expected failure | Right. A new etcd must begin once all its members have started. The old set-up, with most disks really lost, has a documented remedy and no longer a test |
| An import after a killed, wrong pipe | May be asked for its input once more | Looser, and right. That is the documented exit status 75, and all six batches are still demanded |
| A fleet of 1,000 machines | An ignored test became an expected failure, with 48 idle serving machines | Nothing that ran is lost, and no budget changed. `scripts/scaling 1000` is the old test. The known issues name the stores' excess, but not this one |
| Overloads: large responses | Bodies of 1 MiB in place of 4 KiB, and now passes | As strict |
| Watches: a mutation abandons the wait; a change of user | Answer further requests | As strict |
| Watches: quick joins | A result may lack a join that overtook it | Looser, and right. It still holds the client's own writes and never goes back, and the guide gives the limit. The test repeats the client's two drops and one second |
| `live.test.mjs` | Patience of 600 s | Stricter, as nothing passes by a timeout |
| Seven tests of the runtime | 60 s of CPU time in place of 1 s | Right. They are about stacks, sizes and slices, and demand the same answers |
| `no_value_is_too_large…` | Imports its 2.6 million objects, and puts a text as large | As strict for reading a stream. No mutation puts so many objects now |
| An index's definition at level 1 | Replaced by a test on 424dc34a's folder | As strict, and nearer to the promise that an upgrade keeps stored data |
| A restored stream | Needs `--rewound 0`, and gives one more record | As strict. Readers have a new step to take |
| Conversion of old expiries | Counts only the first queue's removed fields | Follows the code, which clears the second whole. The dates demanded are the same |
| The simulation's set-up | Some gateways take no offered floor, and ledgers draw one more setting | As strict, but an old seed may no longer replay its old run |
| `scripts/test` | Lost its step of open bugs, and gained a series of deploys | Right. Both of that step's cases have ordinary tests now |
| Other expected failures that now pass; new signatures; the log's new form | | As strict |

## What to tighten

**`keeps_to_its_window`.** A write may outlast its own date if it joined data that had no date, and a concurrent request gave a later one, as the latest of concurrent dates counts. But the checker takes *any* earlier write that left the key with no date, even one of the key's next life.
Say that a rate limit's window ends, a plain write begins the key anew, and another request dates it. If a slow call from the old window were then counted in the new one, the checker would excuse it. The guide forbids that, and no other check covers a write that gives a date and reads nothing.
The remedy is to give the excuse only if what the request could see had not expired before it was saved:

```rust
&& self.end_of_what_it_saw(place).is_none_or(|(end, _)| end > self.saved(place))
```

**Many callees.** The test now checks only the answer, which the slow code would give too. The new unit test hands the shared folds in itself. So if the executor stopped passing them to callees, both would pass, and such requests would time out again.
The remedy is to bound the bytes that the request allocates, as the store's tests of busy keys do.

**A 404 across a deploy.** A 404 promises that nothing was applied, which the 503 did not. The gateway keeps to that, but this test does not look. After a 404 it should also find the handle free.

## New tests that depend on speed

None was found that a machine a few times slower should fail. New sleeps only give a wrong outcome time to show, or make sure that a least time has passed. These have the least room:

| Test | It fails if |
|---|---|
| `an_upload_for_which_there_is_no_room…`, over HTTP/1.1 | A refused upload of 4 MB takes over 5 s to send, or the uploads that fill the room take over 30 s |
| The same, over HTTP/2 | No refusal comes within 200 ms in any of its 50 rounds, or filling the room takes over 30 s |
| `top_counts_a_send_and_its_guarded_job_once` | Its ten sends' steps are repeated ten times in all |
| `no_value_is_too_large…` | Putting or streaming 7.8 MB takes a call's whole second. That was not measured |

## What was done about it

The checker has the reviewer's remedy, and passed 120 seeds of `--focus dates` with it. The test of a 404 now finds the handle free. The test of many callees now bounds its bytes: 900 callees allocate 31 MB, and 16 GB if they share no folds.

Three older tests failed in a trial of CI at low priority on a very crowded machine. Two of the benchmark's gave their drivers 5 s to prepare, and now give 15. One of backups took for granted that
a receipt with a life of 2 s would reach the backup, and now waits for one. Two more failed there, at limits of 30 s and more that they otherwise meet with much room, and were left:
`strangers_streams_that_fill_the_buffers…` takes 1 s, and `each_of_100_000_jobs…` takes 22.

`the_callers_of_a_slow_memo…` gets a 503 when three copies of its cluster share two cores, in a development build, which is half as fast as a release. Release builds from before and after the fixes
passed there in 5 to 25 s. It now runs alone, as other tests of long calls do.
