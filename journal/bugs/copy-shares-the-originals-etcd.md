# A copy on another machine shared the original's map

**How it showed.** An independent test started a copy of a local cluster with an etcd of its own on another machine. The original refused its own tokens, and ran what was deployed to the copy.

**Cause.** With etcd, `hence up` had a check of its own, which knew a copy only if it could see the original's folder.

**Fix.** It asks `is_new_copy`, as backups do, and refuses. Deleting `folder.json` says that the original is gone.

**Tests.** `a_copy_that_cannot_see_the_original_does_not_share_its_etcd`.

**Cost.** Moving such a cluster to another file system or machine takes that one step more.
