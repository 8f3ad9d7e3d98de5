# Giving up one record made every key unreadable

**How it showed.** Two disks were lost, and one record on the third had a flipped bit. After `hence ledger recover` no key could be read,
and a retry whose receipt was sound was applied again.
An independent review of b050f8b found it.

**Cause.** To give up a hole, the leader called everything up to its top trimmed and forgotten. Backfill also stopped at the newest hole,
so a leader on an empty disk never copied the older history that another member had.

**Fix.** A node that lacks the piece asked for says where what it holds ends. Backfill thus finds each hole's extent, and copies all
around it. The operator's word records the holes in the next epoch, and every member fills them with nothing. Stores then
[settle](recover-leaves-replicas-apart.md) what they have of them. The command stays for up to 10 s while a new leader copies, and
gives up any holes that it finds.

The hole also took in [sound batches](hole-takes-in-sound-batches.md) at first.

**Test.** `a_hole_costs_only_what_lay_in_it_whichever_member_leads`.

**Cost.** A new message, `Step::Holds`.
