# A late edit brought back a revoked key

**How it showed.** A controller froze with `hence key --new` in its socket. The command succeeded elsewhere, and the key was revoked. The controller thawed, and added it again. An old deploy came back in the same way.

**The cause.** An edit's deadline ran from when it was read, and nothing told a copy from the original. So a command's own second try could also undo what was done after its first.

**The fix** (rule 84). An edit carries a ticket. That quotes the controller's clock from the status just before, and the deadline runs from there. It also has an id, and the map remembers the last 64 that were carried out.
A copy is answered as done. One that could have been forgotten is refused. The id holds where the clock does not, as on a machine that was suspended.

**Test.** `an_edit_that_comes_late_or_again_does_not_undo_a_later_one`.

**What it cost.** A new command, a field in `Status`, and up to 2 KB in the map; an older map reads that as empty. An edit that changes nothing now writes the map too.

An independent check found three more ways for an edit to come late, and each now has a test that fails without its fix.

| How | The fix | Test |
|---|---|---|
| A controller froze after drafting, and the map stayed as it was | Rule 105. It costs one more request to etcd for each edit, and an empty key `edit` | `an_edit_that_is_held_up_after_it_was_drafted_is_never_made`, and the two of `makes_no_edit_late` in `registry/tests` |
| A dead process's join came after its successor's | Rule 106 | `a_join_that_comes_late_does_not_take_the_name_from_a_later_one` |
| An import's edits had no deadline | They carry tickets, so `Reply::Map` has one more field | `an_edit_quotes_its_controllers_clock_so_that_it_is_not_made_late` |

No deadline can bind a registry that is itself frozen with a write in hand: all of etcd, or a local controller just before its rename if no other tries to write meanwhile.
Such an edit still undoes no later one, and its command has not reported success. `known_issue_an_edit_is_made_late_if_the_registry_itself_freezes_while_writing_it` shows it.

No fix is possible. Take a registry that freezes just after it has made the write, and one that freezes just before. Neither answers, and on waking both have the new map. The first
must count, as a read may have been served in between. A time in the map would not tell them apart, since it is chosen before the write; a second write to confirm the first can be frozen in turn.

**Found by** the independent reviews of b050f8b.
