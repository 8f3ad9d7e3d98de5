# An old token left its session's own add

The manual admitted this, and a review listed it as a wrong answer. Two sessions add one member concurrently. Much later each removes it with `onlySeen` and its old token. Both get 200, and the member stays.

**The cause.** A store merges a member's old concurrent inserts, so an [old token covers a plain snapshot](old-token-undoes-unseen-hide.md). That must stop below the first add that it has not seen, and so may leave a later one that it has.

**The fix.** Such a remove is undecided, and gets `400 token_too_old` with nothing applied. No exact answer is possible: replicas merge at different times, and a merged stamp does not say whose adds it stands for.

**The test.** `a_remove_never_covers_more_than_its_token_saw`. The simulation's model no longer lets a remove leave an add that its token has seen.

**The cost.** The client must read again and repeat the call. So must one whose old token only might have seen one of several merged adds.
