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

**What is left.** A token passes if it is from within the first images' reservation, about 0.4 s, and the newest record by then is on a later image. So does one whose snapshot alone is later, as when its relay has stalled, or one of an earlier release.
Only each ledger's last record would tell. For 256 ledgers that does not fit in 256 characters, and a digest could be checked only against a history of every ledger. For a few it would fit, at the price of a time for each in every
message from a relay to a cache, in every answer and in every token. That was not built.
`known_issue_a_view_from_between_two_ledgers_images_passes` shows it.

**Tests.** `a_token_from_just_after_the_images_is_refused_just_if_it_has_read_a_lost_write`, and `a_snapshot_within_a_reservation_of_the_images…`.

**Cost.** A token is 22 characters longer, and earlier releases do not read it. Each tick's messages have up to ten more bytes.
