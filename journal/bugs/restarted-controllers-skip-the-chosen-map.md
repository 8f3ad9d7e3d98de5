# Restarted controllers waited for one that had answered

Seed 1619 of 6c200b7f served nothing after its faults had healed. Three of four controllers had restarted while a map was in
the registry with no votes yet. They read that map, and so never got the one before it, which the survivor knew to be chosen.
A controller's word counts only for one that has all its maps, so they waited for the survivor for ever, and `hence status` called it absent.

The assumption was that whoever has the newest map needs no other. A controller now also asks for a chosen map that it has skipped.
`restarted_controllers_learn_the_chosen_map…` fails without that.

Two drafts of that test passed without the fix. A survivor also sends its map in answer to a heartbeat, so the bug needs one whose address the
others did not have at their start. In the seed it had just joined.
