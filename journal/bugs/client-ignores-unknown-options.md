# The client ignored options that it did not know

An independent check called `client.call(name, args, { key })` from plain JavaScript, twice. The option is
`idempotencyKey`, so each call got a fresh key, and the mutation was applied twice. A misspelt `session` likewise used the
client's own.

The assumption was that TypeScript would catch this. It does so only for an object literal, and only in TypeScript. The
function API had just been mended for the same thing, and the client had been left out of that search.

The constructor and `call` now throw before anything is sent. The lists of names are typed by the option types, so an
option that is added to a type and not to its list does not compile.
