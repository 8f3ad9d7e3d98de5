# A call that sat through an unseen pause was applied twice

**Found by** an independent test of clocks and pauses.

**How it showed.** A serving machine was paused for longer than a receipt's life, and its monotonic clock missed that. Its clients retried elsewhere. When it went on, it applied the calls that it had begun a second time.

**Cause.** The ledger refused them as late. The gateway then dated each again, as the ledger's time less the call's age by its own clock, which left out the pause. A call that lay in a socket through the pause, and started under the next lease, was dated in the same way.

**Fix.** A call is never dated later than the cluster time that the gateway knew when it came. When cluster time leaps ahead of the gateway's own clock, whatever it reads in the next 3 s is dated from before the leap, as it already was after a pause that its clock showed.

**Test.** The two tests named `rule_85_…` in `crates/gateway/tests/gateway/terms.rs`.

**Cost.** A gateway cannot tell such a pause from `hence clock accept`. For 3 s after a leap of minutes, mutations whose keys are not UUIDv7s could get 504, until [ledgers allowed for that](writes-refused-after-clock-accept.md).
