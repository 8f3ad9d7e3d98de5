# Logs showed secrets that were cut short or encoded

**How it showed.** `hence logs` had 236 of a token's 243 characters after `JSON.parse`, and all of one in a `URL`'s query. An `AppError` passed one to the client.

**The cause.** Only whole secrets in five spellings were looked for, and the engine cuts a message at 255 bytes.

**The fix.** Any twelve bytes of any spelling are struck out, base64 and hex included, in the text and in its percent-decoding. An `AppError`'s data loses whole secrets only: striking parts would let a client whose words are quoted guess a secret letter by letter.

**Tests.** `crates/runtime/src/redaction.rs`.

**What it cost.** At first each line cost a search for every secret's parts, so with two RSA keys 300 lines broke a call's limit. An engine now indexes them once. Innocent text that shares twelve bytes with a secret, such as its host, is struck out too.

**Found by** an independent test.

**An independent test of the fix** got a secret from an `AppError` after half an emoji, which ended the parsing, and in base64 with a colon after it. Both are now struck out.

**Short secrets and parts.** Those that stand by themselves now go too: a secret of three bytes, and a part of four that mixes digits or capitals into a word, as in `key.slice(0, 8)`.
Others stay. To strike `live` or `2026` out of a sentence that the reader knows is to tell them that the secret has it.

**What no search can find.** A function can log any function of a secret, down to one bit a line. Only dropping every line and error of a request that has read a secret would stop that,
and apps are promised those lines. It would not stop a function that returns or stores the secret.

**Since then** that is what is done, outside `hence dev`. A flag in the request's scope goes to its callees and comes back with their results. The plan was to delete most of the search as well. It stays, because the 422 that the app's key gets, `hence jobs` and a later request that reads a stored secret would otherwise show whole secrets.
