# Two attempts moved each other on until one saved an error

**How it showed.** `hence-sim --replay 216`, at ae6fd646, saved a 422, "the guard's value differs in every run", for a function whose value never did.

**The cause.** Across deploys, live attempts with one key ran code that computed different guards. A move is quicker than a real run, so each
saved one under the guard that the other was running under. The bound of eight counted every attempt's moves.

**The fix.** The bound counts only changes in an attempt's own value. An attempt that has saved a move, and then meets another's, pauses for 50 ms,
and twice as long each time up to 2 s, so that its rival can finish. One that has saved none follows any number of moves: a finished duel never blocks its key.
Receipts keep their names, and a request with no rival never pauses. Refusing the attempt was tried first, but a gateway sends it again at once, with the same code.

Rivals whose runs each took over 2 s still took turns until one's call timed out. So a pause is now no shorter than the attempt's own run (`an_attempt_with_a_long_run_gives_its_rival_as_long`).

**What is left.** A job still counts all the moves of one try, as only one attempt at each of its steps is saved.

**Tests.** `a_retry_follows_any_number_of_others_moves_and_then_writes` and `an_attempt_gives_way_to_a_rival_that_moves_it_on_from_its_own_guard`,
in `executor/tests/executor/guards.rs`.
