# Replacements that are not finished

Each patch replaces a mechanism behind some [known issues](../../docs/known-issues.md). None is part of the product, and none has had an
independent test. A patch's first line names the commit that it applies to: apply it there with `zcat FILE | git apply`, and rebase. Delete it once its work is merged.

| Patch | What it does | Where it stands |
|---|---|---|
| [unseen-pauses](unseen-pauses.patch.gz) | Confirms a lease by other machines' clocks | Three of the gateway's tests fail |
