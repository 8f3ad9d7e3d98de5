# `hence-check` never gave a stopped stream its ids

**Found by** the whole of `hence-check run`, on 5767c69c. The short form, which CI runs, deletes no lost ids.

**How it showed.** After "lose an id on every replica, recover", the stream's readers got `409 stream_rewound` for the rest of the run. So `streams` and `progress` failed.

**Cause.** `hence storage delete` now [stops every stream](receiver-kept-lost-records.md) until its receiver's ids are given. The check's operator did not know that step.

**Fix.** It now takes the step once the fault has healed, if a reader is refused. A 409 is excused only from a deletion until then. The receiver must still come to have every record's last state.

**Cost.** Giving the ids sends every record again, which would hide a change that the stream had missed before. A second reader saw that, so this fault now comes first in its run.

**Test.** `hence-check run --only 'lose an id on every'`.
