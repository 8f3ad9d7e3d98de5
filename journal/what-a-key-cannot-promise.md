# What an idempotency key and a balancer cannot promise

Three entries of a list of known bugs were looked at again, by reasoning alone. None is a bug that can be fixed.

## A key counts as new after an hour, or under another guard value

Both are in the contract: "any other key counts as new", and "a guarded mutation's key is scoped to its guard's value".

- **After the receipt's life.** A key with no date carries nothing that tells its retry from its first try. To refuse the retry, a cluster would have to keep every key for ever. At
  48,000 requests a second with a tenth of them writes, the names alone would add 2.4 TB a year to each copy. A filter would be smaller, and would refuse first tries. A UUIDv7 has
  a date, and is never applied twice. Both clients and HAProxy make those, and `--receipt-life-s` sets the hour.
- **Under another guard value.** A retry has the same arguments, and so the same value. If a deploy changes a computed value, or a route's guard, the saved move still leads the retry
  to its receipt. A request with another value is another request, which programs may rely on being taken.

## A copy of a call with no credential gets its result

A client whose answer was lost holds only what it sent, and must get the first outcome for sending that again, from any address. Whoever has copied those bytes is in
the same position. [An earlier entry](bugs/callers-with-no-credential.md) tries cookies, second secrets and addresses. So the key is such a caller's credential. Calls require a UUID,
and a route's key that could be guessed [gives its response only to a copy of the headers too](naming-a-routes-receipt.md).

## A stranger keeps out the users of its own address at HAProxy

HAProxy must take or refuse a connection before its first byte, and has no rule that closes an older one to make room. Until that byte, a user's connection and a stranger's from one address
are the same. Any rule that admits the first therefore admits the second, until none is left for other addresses. A shorter wait for the first byte only makes the stranger reconnect, and fails users on slow links.
[The entry on that limit](bugs/stranger-fills-balancer.md) has the other options. A gateway that clients reach directly has no such limit, as it closes connections that have shown no key to make room.
