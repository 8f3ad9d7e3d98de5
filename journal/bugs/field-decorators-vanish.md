# Fields' decorators vanished

**Found by** an independent test of the runtime.

**How it showed.** With a `target` below ES2022, class-transformer's `@Exclude() passwordHash` did nothing, and the hash went to the client.

**Cause.** Nothing looked for decorators. A deploy failed only if one was left for QuickJS to choke on, and the transform removes or moves fields with theirs. So it does for `declare` and `abstract` fields under any target.

**Fix.** The bundler refuses the first decorator in any file, with its line, before anything is transformed. Compiling them was not tried: it would be a feature, with two dialects and metadata.

**Test.** `any_decorator_fails_the_deploy`.

**Cost.** An app that deployed with such decorators must compile them with `tsc`. Code that is already deployed still lacks them.
