# An applied request's retry got 404 once its path had gone

**Found by** an independent test of routes.

**How it showed.** A deploy moved a payment's route. The retry got a final 404, so its client took the payment for not made.

**The cause.** The gateway refused an unknown path before anything looked for a receipt, and forgot the hosts of an app with no routes left.

**The fix.** A request with a key is also matched against the routes that the map keeps as retired, and then only asks for its receipt. To ask for every unknown path would have let any scanner load the ledgers.

**Tests.** `a_path_that_has_gone_answers_only_retries`.

**What it cost.** For twice a receipt's life, a request with a key to a path that has gone asks a ledger before its 404, and needs the credential that the route did.
