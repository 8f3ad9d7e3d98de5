# A tag finds a key, but does not name it

**Problem.** Caches and relays look keys up by a 64-bit tag: the id's hash, with the high half of the family's mixed
in. The low half is left out so that the keys of one id lie side by side. Caches compare the whole key after the
lookup. The relay, when it grouped a tick's writes by key, compared only the tag and the id.

So two families that agreed in 32 bits, and wrote one id in one tick, had both their ops sent under the first
one's key. A cache would have held the other family's value, even another app's, and missed a change to its own.

**How it was found.** By reading. By chance a pair of families collides once in 2^32, so the simulation and the
outside check, with their few families, would never have drawn it. But a family is a hash of names that a developer
chooses, so a collision can be searched for. We did not run that search; the test builds two such families by hand.

**Fix** (61495b9): compare the family too. Every other lookup by tag, in the cache, its retired versions and the
executor's overlay, was read again and compares the whole key.

**Not done.** A simulation in which tags have only a few bits would make collisions common, and should find the next such slip.
