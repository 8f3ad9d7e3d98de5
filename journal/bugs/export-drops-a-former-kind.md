# An export left out a family's former kind

**How it showed.** An independent check changed a family's kind with `--allow-loss`, which hides its data until the kind is changed back. The export had none of that data, and
said that nothing was lost.

**The cause.** A family is a name and a kind, and the map keeps only a name's last declaration. The export passed over all other rows, as it does other apps'.

**The fix.** The map does count the losses that each name was allowed. For those names the export looks for every kind, and writes what it finds to `retired/` as `NAME-as-KIND`.

**The test.** `what_a_family_held_before_its_kind_was_changed_is_kept`, from end to end.
