# The guide's reader took `null` for a deletion

**How it showed.** An independent test ran the guide's statement for a record whose value is `null`. The table marked it as deleted.

**Cause.** `jsonb_to_recordset` makes SQL's `NULL` of both.

**Fix.** The statement takes each item's `value` with `->`.

**Test.** That test runs the text of the guide against PostgreSQL, and now passes. The suite has none, as it has no database.

**Cost.** None.
