# Seeded callees doubled at each depth

**Found by** an independent test of the runtime.

**How it showed.** A chain of callees that each made a bson id afterwards ran 1,023 calls at a depth of ten, and timed out at twenty.

**Cause.** Each call was first tried in the shared engine, and began again with all its callees once it used the seed.

**Fix.** A function whose last call needed its own seed begins alone. The first chain is quadratic, and later ones linear.

**Test.** `a_chain_of_callees_that_use_a_seed_does_not_double_at_each_depth`.

**Cost.** One needless load after a function stops using the seed.
