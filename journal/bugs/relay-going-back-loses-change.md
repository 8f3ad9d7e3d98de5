# A relay that went back could push a wrong row

**How it showed.** Two users liked a post, and a machine's cache said 1 for good. A relay had taken on another shard, and so gone back 700 ms,
while it was fetching the likes to push them.

**Cause.** `Cache::reset` kept the changes that had been collected for fetches under way. After going back they lay in the future. The next fetch of the key
got a late change without an earlier one, which was then taken to be in the row.

**Fix** (rule 50). A reset drops them. Fetches from before the reset were refused already.

**Test.** `a_relay_that_goes_back_pushes_every_like` in `crates/sim/tests/read_path/races.rs`. No seed has met it.

**Cost.** None.
