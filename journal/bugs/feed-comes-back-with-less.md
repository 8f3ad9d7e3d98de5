# A feed that changed its kind and back lost entries without a word

**How it showed.** An independent test changed a feed to another kind, and back with a lower `keep`. Both deploys needed `--allow-loss`, but the refusal spoke only of hiding data, and appends then destroyed the older entries.

**The cause.** The map has only a family's last declaration, so the two `keep`s were never compared.

**The fix.** The refusal of any change to a feed with a `keep` says what that destroys if the family has been a feed before. To remember every declaration would change the map's format, for a deploy that is refused either way.

**The test** is `a_change_of_kind_back_to_a_feed_says_what_its_keep_destroys`. It cost nothing.
