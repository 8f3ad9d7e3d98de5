# A lull in an overload erased every client's seniority

**Found by** reading the attempts of the nine calls that still waited over 15 s once [replays were cheap](replays-ran-again.md).

**How it showed.** A write that had been trying for 19 s was refused within 0.1 s at each of three gateways, as only a newcomer should be. It was answered after 28 s.

**Cause.** A lane forgot all its refusals as soon as it stopped shedding. That takes 3 s without a refusal, or one good round under a stutter. The clients that had waited longest also paused longest,
so they missed the lull, and came back as newcomers. This follows from the code and the record: the gateways do not log when they stop shedding.

**Fix.** A lane keeps its refusals until 30 s after the last, by when each would have been forgotten anyway.

**Test.** `a_lull_in_the_overload_takes_no_seniority_from_a_client_that_has_backed_off`.

**Cost.** A function that has shed keeps up to 16 MiB for 27 s longer, and its calls' arguments are hashed for that time.
