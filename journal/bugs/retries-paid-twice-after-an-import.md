# Retries paid twice after an export and import

**Found by** an independent test of the operator's commands.

**How it showed.** Retries under a UUIDv4, an order's id, or a UUIDv7 from a clock two minutes fast were applied again.

**Cause.** An import refused only keys that were dated before the export.

**Fix.** An export lists the hashes of all other used keys, and an import gives each a receipt that answers 410. Outcomes stay behind, as a receipt does not say whose app it is. A hash includes the app's namespace, so it does not carry over to another.

**Test.** `a_used_key_with_no_date_or_a_later_one_gets_410_too`.

**Cost.** An export reads all receipts, and an import saves an empty record for each such key. Ledgers have one more verdict.
