# A token that had read a lost write was served

**Found by** a reading of the design for [lost histories](../lost-histories.md).

**How it showed.** Images were made of a running cluster, a write was saved and read straight after, and every disk went back. The reader's token got 200, and the old value.

**Cause.** Its snapshot lay between the last record on the images and their reservation. A sound token that saw the ledger idle has the same.

**Fix.** Each closed time comes with the time of the ledger's last saved entry. A relay passes the newest of those to its caches with each frontier, and an executor puts its cache's in each answer.
The token names that record, and is refused by a history that lacks it. An independent check found that the next token forgot it if that call's cache was behind. It now keeps it (`a_token_names_the_newest_record…`).

**Not taken.** To close only times that a synced batch has promised would need no new field. But an idle ledger would sync in every tick, ten times as often, and a lone write would wait behind that.
If it promised further ahead, the next write would be stamped in the future, and be seen that much later.

**Images of different moments.** One record stands for all ledgers, so the newest could be kept while an earlier one of another ledger was lost, however far apart their images were. A snapshot cannot be checked against the ledger that has
reserved least, as a session that trades references passes a ledger that has stopped. A frontier can. So a token names its cache's frontier too, and each start notes the lowest ceiling of any ledger
(`tokens_from_between_one_ledgers_images_and_anothers_are_refused`).

**What that left.** A token passed if it is from within the first images' reservation, about 0.4 s, and the newest record by then is on a later image. So does one whose snapshot alone is later, as when its relay has stalled, or one of an earlier release.
Only each ledger's last record would tell. For 256 ledgers that does not fit in 256 characters, and a digest could be checked only against a history of every ledger. For a few it would fit, at the price of a time for each in every
message from a relay to a cache, in every answer and in every token. That was not built.

**Tests.** `a_token_from_just_after_the_images_is_refused_just_if_it_has_read_a_lost_write`, and `a_snapshot_within_a_reservation_of_the_images…`.

**Cost.** A token is 22 characters longer, and earlier releases do not read it. Each tick's messages have up to ten more bytes.

## Listing six ledgers, and anchoring the rest

An image ends at a ledger's last entry, and the ledger may have closed 0.4 s more. A power cut leaves the same disk, and must refuse no token. So either the token says what each ledger had saved, or the disk says what was closed.

| Option | |
|---|---|
| Every ledger closes only times that its three members have synced | It is exact, and tokens get shorter. But every idle ledger, on a laptop too, would sync 100 times a second where it syncs 10. A lone write would wait behind those syncs, and one slow disk would hold back all snapshots with no write in flight |
| Promise further ahead | The next write is stamped in the future, and pulls cluster time along |
| A sum or a hash of all ledgers' last entries | A later image of one ledger makes up for an earlier one of another. It is exact only if taken at the frontier, which needs each ledger's recent history in relays, in stores and in the map |
| A few bits for each ledger | That guesses, and 256 ledgers leave under one bit each |
| **List the last entries of six ledgers, and anchor the rest** | Chosen. Three bytes each make the longest token exactly 256 characters. Clusters of up to six ledgers, which is every default one of under 42 storage nodes, do no more work than before. A larger one is meant for over 60,000 writes a second, and has an entry in each ledger's every tick at a fiftieth of that |

A blank entry serves as the anchor because it needs no new format on disk. A mark in each batch would keep idle ledgers' backups from growing, and is the better form once that format next changes.
A paced batch leaves 1.5 ms before its tick, and ends with a blank at the tick itself, so that pacing costs no freshness. Doing that for every batch would make cluster time run fast.

**A stalled relay.** A request that bypasses its cache reads beyond that cache's frontier. Stores and remote callees now say how far they have come with each answer, in 14 to 26 bytes.

**Traded references** count among the listed entries. Before, a lost write was forgotten once its session had 16 newer references.

**Tests.** `no_reader_of_a_listed_ledgers_lost_writes_is_served` and `no_reader_of_an_anchored…` on real processes, and the tokens' own. The simulation checks each query's token against the records in its snapshot, and anchors all ledgers but the first in one seed of four.
That check found that a cache which had just subscribed gave tokens that listed nothing, as a store's word was taken only above the cache's frontier. It still never sends a token to a cluster whose disks have all gone back.

Seed 96 then found that messages left out an entry that was over 17 s below their frontier. When cluster time leapt 22 s under a running query, its token kept the old snapshot and listed nothing. Messages now carry every age, at about four bytes for each idle ledger.

**The sound token that was once refused** was a race in its test. That token was made after the images, whose copying can take longer than the reservation. It is now made just before them.

### Old starts

The map keeps 512 ledger ends, and an older start kept only its ceiling, so a token from within its reservation passed. It now keeps its frontier and the last record of each listed ledger, which judge those ledgers exactly.
A reference to an anchored ledger must lie at or below the earliest end of any of them. One number for all ledgers would have been smaller, but an idle ledger's last record can be days old, and every token since would be refused.
Test: `a_start_whose_ends_are_dropped…`.

### Traded references to anchored ledgers

Such a reference leaves no trace but the snapshot, so a token's snapshot must now lie at or below every anchored ledger's end, as its frontier must. Only a traded snapshot can be higher.
This refuses a sound token whose session made over 16 writes after an anchored ledger had stopped for a full restart. That is the price of not guessing, and is a known issue.

| Not taken | |
|---|---|
| Name the traded references | The longest token is full, and there can be one for each of 250 ledgers |
| A bit that says whether any was to an anchored ledger | It spares only sessions that wrote to listed ledgers alone, and executors trade too, so every view would carry it |
| Hold the answer until the frontier passes the traded reference | Writes would wait for the slowest ledger |

### A store that has just restarted

It knew no ledger's last entry until it heard from that ledger, so a request that bypassed its cache just then could list too little. Its checkpoint now keeps them, in about 30 bytes.
To list the store's frontier in their place would refuse sound tokens at the next restart, if a ledger stayed idle. To wait would stop reads while a ledger is down. Test: `a_store_that_has_restarted_says…`.

### A leap of cluster time

A token omits an entry that is over 17 s below its snapshot. If that snapshot was traded across a leap, the frontier may still be close to the entry, and images of different moments let the token pass.
Such an entry is now listed at the greatest age. That can refuse a sound token at the next restart, until its session's next call. Test: `a_snapshot_that_was_traded_across_a_leap…`.

### Tokens of earlier releases

They name at most the newest record of any ledger. A ledger's disks surely have every record up to its last one, and up to 5 s below its reservation, which is the furthest that any release reserves. A token that may have seen anything later is in doubt.
Every session that is active as a cluster stops is in doubt, and earlier releases stop by being killed, so their disks after `hence down` are the same as images.

| Option | |
|---|---|
| Refuse all that are in doubt | Every upgrade under load signs out its active sessions |
| Have `hence upgrade` vouch for the restart, as it saw the cluster running | The earlier program's `hence down` and this one's `hence up` must work too, and so must restarts by systemd |
| Doubt the restart if the machine has booted or the files have been copied | That guesses: a machine may be rebooted for its upgrade, and volumes go back without either |
| **Refuse them at every restart but the upgrade from their release** | Chosen. A start shows which release made it. An operator who goes back to an earlier release's images can start that release first, and then no lost token passes |

A start whose ends an earlier release dropped has only its ceiling, which says nothing of the ledger with the oldest images. All tokens from before it are refused.
A checkpoint that an earlier release wrote lists no entries. That is harmless, as its rows precede the upgrade's start, which every later token names.
Test: `an_earlier_releases_token_that_may_have_seen…`.

It was also tried once on real processes, with two ledgers: 6e8331e6 was restarted, and then upgraded. A token from 7 s before that restart was served, and one from just before it was refused.
One from just before the upgrade was served, and was again after a further restart. The other forms from "Old starts" on have unit tests only.

### What is left

If this release is started directly on images of an earlier release's running cluster, that release's tokens from within the reservation are judged as it judged them. The disks and the token can be the same, byte for byte, as in a plain upgrade,
so no design could serve one and refuse the other. It is listed among the things that rest on an operator's word.
