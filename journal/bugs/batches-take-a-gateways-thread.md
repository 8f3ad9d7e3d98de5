# Batches of watches took a gateway's thread

**Found by** an independent test of surges.

**How it showed.** 80 clients each watched 256 queries of 190 keys. While a key that they shared kept changing, other apps' calls took hundreds of milliseconds.

**Cause.** A batch sorted all its keys again for each query. Up to 1,024 answers came in one turn, and the gateway's own work slowed no rerun.

**Fix.** Keys are sorted when their list has doubled. Runs are [paced and let in](../what-live-queries-may-take.md) by what they cost the gateway.

**Tests.** `a_batchs_keys_are_not_sorted_again…`, `few_reruns_of_much_effort…`, and those of `gateway/tests/gateway/batches.rs`.

**Cost.** An app's reruns are limited to about 25,000 small queries a second at each gateway, which apps that are busy together share.
