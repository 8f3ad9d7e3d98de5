# HTTP routes

An outside party could only POST JSON, so a webhook or a feed needed a second server.

## What a route is

A route is a query or a mutation. The gateway's HTTP worker makes JSON arguments of the request, and makes a response of the result. Queues, fairness, limits, receipts and metrics needed no change.

Its name in the manifest is its method and pattern, and not its export's name. That needed no new field, and a retry finds its receipt after the export is renamed. The price is that a route cannot get a new guard by a new name, as a mutation can: it needs a new path.

The runtime checks the response before the commit. Checking only in the gateway would have saved the writes of a route whose answer could never be sent.

## Keeping apps' origins apart

| Option | Why, or why not |
|---|---|
| A path prefix, with a sandboxing content policy | It needs no set-up, but pages get no cookies or storage |
| A port for each app | Cookies ignore ports, and every balancer would need each port |
| `APP.localhost` | Tried: Node's resolver gives `ENOTFOUND` on Debian 12 |
| **A host for each app; locally, a loopback address from a hash of its name** | Every client reaches it, and cookies are apart. A gateway on loopback needs a listener for each app with routes |

## Retries

The first plan hashed all the arguments into the receipt. But senders sign each attempt anew and proxies add headers, so a true retry would have got 409. Headers are now left out of the fingerprint, and of a computed guard's first name.

That opens a hole for keys that can be guessed, such as an order's number: a forger could send the key first with a bad signature, and the true sender would get the saved 401. Calls refuse such keys, but a webhook's sender cannot be told what to send. So such a key was replaced by a hash of the whole request. [That has since changed](naming-a-routes-receipt.md).

## Cost

A release build of 25529dd2, one gateway and one executor, with `wrk -c32` on the same three cores of a busy machine. The figures are µs of all nodes' CPU for a request, in four turns of 2 s each, so they are rough.

| | Call | Route | Median ratio |
|---|---|---|--:|
| One key | 34.4, 31.0, 32.8, 38.0 | 37.8, 39.1, 37.2, 41.7 | 1.12 |
| A page of 20 | 59.5, 79.3, 64.9, 56.3 | 69.4, 67.2, 66.9, 74.3 | 1.10 |
| One write | 313, 306, 278, 243 | 321, 283, 297, 268 | 1.05 |

The aim was 1.10, which the smallest read misses. The extra 4 to 6 µs has not been profiled. It includes the request's and the response's trips through JSON.

While 1,000 connections overloaded a costly GET route on that one executor, 100 POSTs of 100 were answered, in 23 ms at the median and 29 at most.

## Wrong guesses

The test of `?session=` first counted on twenty earlier writes, of which its token named only the last. It failed, and the signer was blamed and changed before the test was read again.
