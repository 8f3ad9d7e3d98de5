# A retry lost its outcome when its function was renamed

**How it showed.** A mutation was applied and its answer lost. After a deploy or a rollback that dropped its name, the retry got a final 404.

**The cause.** The gateway looked only at the current manifest.

**The fix.** The map already keeps a dropped mutation's guard for as long as it may be retried. A call to such a name, with a key, goes to an executor, which runs nothing and
asks the ledger for the receipt. It gets the first outcome, waiting for a barrier again, or 404 if there is none. Nothing is saved: a saved 422 would have been simpler, but would
refuse that key after the function had come back.

**Tests.** `a_retry_gets_its_outcome_after_its_function_has_gone` (end to end).

**What it cost.** For two lives of a receipt such a 404 needs an executor and a ledger. `Request` and `Attempt` each have a new field, and `Verdict` and `Refusal` a new variant. None is on disk.

**Found by** the independent reviews of b050f8b.
