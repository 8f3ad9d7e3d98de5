# Two builds at once left deleted records' entries

**How it showed.** An independent test deleted 20 records just as the first of two builds ended. Their titles stayed in the index, with no job left.

**Cause.** A sweep came again only if it found the index unbuilt, and a build's call had a sweep only if it found it built. The first build's mark lay between the two.

**Fix.** Every call of a build schedules a sweep of what it has added.

**Test.** `a_build_takes_a_map_whose_fields…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** A job for each 25 records that a build adds. [The upkeep of indexes](../index-upkeep.md) has the options.

That test waited for a page's 422, which is now a wait and a 503. In its copy the query catches the error, and all else is the same:

```diff
-export const list = query(async (ctx) => (await byTitle.page(ctx, "none")).items.length);
+export const list = query((ctx) => byTitle.page(ctx, "none").then(() => "built", () => "unbuilt"));
-    for (const began = Date.now(); (await call(app, "list")).status != status; await sleep(10))
+    for (const began = Date.now(); (await call(app, "list")).value != status; await sleep(10))
-  await until(422);
+  await until("unbuilt");
-  await until(200);
+  await until("built");
```
