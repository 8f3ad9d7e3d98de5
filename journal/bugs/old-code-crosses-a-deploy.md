# A slow call of old code undid what a deploy had promised

Independent tests found three forms, each a call that began before a deploy and was saved after it. An append dropped a greater entry from a feed that had become ordered. A clear revived a retired key. A withdrawal overdrew an account whose mutation had gained a guard.

**The cause.** A request keeps its code through a deploy. Ledgers compared codes only for guarded attempts, and only in apps that compute guards.

**The fix.** Rule 671 is widened, and rule 674 added (`ledger/src/leader/deploys.rs`). Every attempt that writes names its code. A ledger refuses other code that disagrees with its map, and the gateway runs the request again with the present code. The new code's guarded calls, ranked appends and retirements wait until every ledger has heard of the deploy.

Announcing the option in an earlier map, as for `keep`, was passed over. The live code's appends would be refused from then on, and for good if the deploy died.

**The test.** `slow_calls::rule_674…` (two) and `slow_calls::rule_671…`.

**The cost.** About 40 bytes in each attempt. Such a deploy holds up guarded calls, ranked appends and retirements until the ledgers have heard of it. Manifests list retirable families from level 2 on, so that form is fixed from the first deploy after the upgrade is finalised.

**A bug in the fix.** At first a ledger refused every unguarded attempt of other code, once any mutation had gained a guard. An independent test showed that each later deploy then reran all running mutations, and failed those that it removed.
An attempt now names its function and that one's guard (`slow_calls::a_deploy_runs_no_call_again…`).
