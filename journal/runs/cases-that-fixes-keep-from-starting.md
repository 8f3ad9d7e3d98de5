# Three independent cases that the fixes keep from setting up

Each of these scripts was written against 424dc34a, and now stops before it can judge anything. None counts as a pass.

## `two_builds_leave_deleted_records_entries`

It waits for a page to get 422, to learn that a build has begun. Such a call now waits for the build. With this patch it passes, and a second reader found the patch as strict.

```diff
--- hunches/two_builds_leave_deleted_records_entries.mjs
+++ hunches/two_builds_leave_deleted_records_entries.mjs
@@ -18 +18 @@
-export const list = query(async (ctx) => (await byTitle.page(ctx, "none")).items.length);` : ""}
+export const list = query((ctx) => byTitle.page(ctx, "none").then(() => "built", () => "unbuilt"));` : ""}
@@ -32 +32 @@
-    for (const began = Date.now(); (await call(app, "list")).status != status; await sleep(10)) if (Date.now() - began > 20_000) end(2, `no page got ${status}`);
+    for (const began = Date.now(); (await call(app, "list")).value != status; await sleep(10)) if (Date.now() - began > 20_000) end(2, `no page got ${status}`);
@@ -34 +34 @@
-  await until(422);
+  await until("unbuilt");
@@ -36 +36 @@
-  await until(200);
+  await until("built");
```

## `longer_history_splits_replicas`

It needs removes with old tokens to get 200. They [now get `token_too_old`](../bugs/old-token-leaves-its-own-add.md), as a 200 could leave the session's own add in place. With this patch it passes.
A second reader found that it would still catch the bug's return. But while every remove is refused, a pass shows only the refusal.

```diff
--- record/longer_history_splits_replicas.py
+++ record/longer_history_splits_replicas.py
@@ -32 +32,3 @@
-        last = rig.ok("write", 'st.remove(ctx, args.post, "eve", { onlySeen: true })', token, post=post)[1]
+        answer = rig.call("write", 'st.remove(ctx, args.post, "eve", { onlySeen: true })', token, post=post)
+        need(answer[0] == 200 or (answer[0] == 400 and answer[1]["code"] == "token_too_old"), f"a remove got {answer}")
+    last = rig.ok("read", "return 1")[1]
```

## `slow_sweep_drops_a_renewed_record`

It needs a renewal to be saved after the date that it replaces. Such a renewal [now runs again](../late-dates.md), so the race cannot be set up, and there is no patch.
It passed between the fix of the sweep and that of late dates. It now finds that pages agree with reads.
