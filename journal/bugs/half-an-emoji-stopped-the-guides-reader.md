# Half an emoji stopped the guide's reader

**How it showed.** An independent test stored a post that `slice` had cut within an emoji. PostgreSQL refused its batch for good.

**Cause.** `jsonb` can hold neither a lone surrogate nor a NUL character.

**Fix.** Both readers in the guide spell those out before they cast.

**Test.** That test runs the text of the guide against PostgreSQL, and now passes. The suite has none, as it has no database.

**Cost.** The copy has `\ud83d` as text.
