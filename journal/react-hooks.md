# React hooks

## The problem

A page that drops its optimistic patch when `call` returns flickers, as the watch has not been answered yet. That was seen on 20 clicks of 20.
A page that keeps the patch until the next result counts it twice if the watch is answered before the call, and keeps it for ever if the result does not change.

## Which results hold a write

| Option | |
|---|---|
| Compare the mutation's token with each result's | Tokens are opaque, and the result can come before the mutation's token does |
| Have each result name the idempotency keys that it holds | A snapshot does not know its receipts, so every watch would cost a question to a ledger |
| **Hold results back while the call is out, then ask again** | Chosen. It needs nothing of the cluster, and costs freshness for one round trip |

The client already asked again after each write. It now also reports an answer in which nothing changed.
A run of clicks would hold results back for as long as it lasts, so after 500 ms the next mutation waits for one answer.

Mutations wait in a queue, which raised a hazard: one that Ada made could be sent after Bob had signed in. Each now notes its user as it joins the queue.

## Paging

One watch for each page needs each page's cursor from the page before. When an item arrives at the top, the next cursor changes, and for one round trip the list lacks an item.
So a list is one watch with a growing limit. A change already runs all of a client's queries, so only the bytes are more.

## Tests

`console/test/react.test.mjs` notes every count that Chromium renders over 20 clicks, with calls' or watches' answers delayed, and requires exactly 0 to 20.
