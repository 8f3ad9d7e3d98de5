# An operator's recovery cut a log that came back before it was done

**How it showed.** A ledger's three members were down, and `hence ledger recover` was run with only two other nodes up, so it could not finish. A member then returned with
every write. It was taken as the third node of an empty log, and its own was set aside.

**Cause.** A node that had found its log the longest left stayed sure of that, whatever it heard afterwards.

**Fix.** Until the next epoch is recorded, any longer log overrules it, as it already did two members that go on alone.

**Test.** `an_operators_recovery_gives_way_to_a_longer_log_that_comes_before_it_is_done`.

**Cost.** None. The returning member needs the order too, which the command repeats for a minute.
