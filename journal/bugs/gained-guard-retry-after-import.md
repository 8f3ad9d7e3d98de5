# A retry applied twice after its mutation had gained a guard and been moved

**Found by** an independent test of exports.

**How it showed.** A payment was applied, its mutation gained a guard, and the app was imported into a new cluster. The retry paid again there.

**The cause.** Only the old map knew that the mutation's requests begin under no guard. The new cluster looked for the key only under the guard.

**The fix.** An import marks each used key in every ledger. So a guarded request's first attempt also looks for the mark of its key under no guard. That needs no new format, and covers earlier exports.

**Tests.** `a_key_stays_used_though_its_mutation_has_gained_a_guard`.

**What it cost.** For a receipt's life after an import, a key that an unguarded mutation had used gets 410 at a guarded one too.

**A second form,** which an independent test of that fix found: a route that had gained `"$user"` was applied again, if its first try was at level 1. A route's first move has marks of its own, and
lacked these. It now has both (`a_guarded_route_looks_for_the_imported_mark…`).
