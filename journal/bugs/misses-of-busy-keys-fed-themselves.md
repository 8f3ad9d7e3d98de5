# One pause emptied the caches for as long as the load lasted

**Found by** an independent test of limits. Twenty queries a second each merged the same 5,000 feeds, to all of which twenty posts a second were appended.

**How it showed.** That took about one core, until a serving node was paused for 3 s. From then on almost no query was answered at any gateway, and the stores took every core. A burst, or a pause of a storage node, did the same.

**Causes.** The report blamed the charge for fills. Mending that alone changed nothing, so we counted why each row was dropped and each fill refused. There were four loops.

| What happened | Now |
|---|---|
| Nobody read during the pause, so every row was dropped for its unread changes | For 10 s after a pause or a slow miss, any key gets the limit of a counter |
| Two of the three caches kept every key, and still missed them all. They held a tenth of a second of old versions, and calls that had queued were older. Or the misses had made the frontier late, and calls went round it | Meanwhile old versions may take a quarter of the cache. A wide read waits up to 1 s for a frontier that is late |
| A store's answer for a busy key holds for one snapshot, so each query fetched all the keys for itself | A wide read waits while another is fetching its keys. The newest and the oldest go next by turns, as only a fresh fill can be cached (`cache-server/src/wide_reads.rs`) |
| Each fill was charged for all the changes since its key was first expected, and a read stopped caching after 1 MB of those | A fill pays for the changes that it lacks, and nothing if the key is cached already. The rest of a read is cached in later turns |

**The first fix had a bug of its own,** which an independent test found. A read waited for any fetch of its keys, and the newest always went next. So twelve users who each asked 1,500 busy sets for their own name went one at a time, and some waited 15 s.
A read now waits only for a fetch with its own selector.

**Tests.** `read_path::wide_reads`, `a_fill_pays_only_for_the_changes_that_it_lacks` and `busy_keys_that_nobody_reads_are_kept_for_longer…`.
On real processes, on five shared cores, all 300 queries of a window were answered again within 15 to 30 s of a pause of a serving node or a storage node, or of a burst of 600 a second. Each was run once, with the first fix. A pause of 18 s, which emptied all three caches, was not over 45 s later; that was before fills were cached over several turns, and was not run again.

**Cost.** A read of under 1,024 keys pays one comparison. A cache whose calls are late uses more of the memory that it is allowed. A wide read that has waited 3 s for others is refused with 429.
