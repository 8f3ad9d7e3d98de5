# A ledger never reached a spare node that lagged

**Found by** `a_dead_leaders_ledger_soon_reaches_a_spare_node_even_if_that_lags`, once a new message had changed its draw. Two loaded ledgers shared a leader for 8 s.

**Cause.** The only spare was a learner for five seconds, and was never moved in. It had to have all that was saved a moment before, just as its ledger's turn came.

**Fix.** A learner that lags needs only the history from when it was chosen, like one that copies from a slow member.

**What failed.** The first guess was that both spares had been passed over. Trying those again changed nothing.

**Cost.** Such a newcomer copies the last few writes as a member.
