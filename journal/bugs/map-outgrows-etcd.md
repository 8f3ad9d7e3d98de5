# The map outgrew etcd

**How it showed.** Joins and splits took the map to etcd's limit of 1.5 MiB. The next failover could not be recorded, so writes
stopped and stayed stopped, and `hence status` said that etcd did not answer. 3,000 serving machines and 25 TB were enough.

**The cause.** The map was plain JSON, and only deploys and keys were held to a size.

**The fix.** A map of over 1.25 MiB is stored with gzip. Each part that can grow has a bound of its own, so that none takes the room of
failovers and repairs: 384 KiB compressed for nodes and apps, past which a new name, key or deploy is refused, and 16,384 ranges,
past which none is split. A node that is already in the map is never refused for room. Names may have 255 bytes. If etcd refuses a
value for its size all the same, the error says that.

**The tests.** `etcd_holds_the_largest_map…` (`registry/tests/backends.rs`) stores in a real etcd 4,000 nodes padded to their bound, the most ranges with a
quarter of them moving, and the most ledgers. With 64 that was 4.1 MB as JSON, and 1.1 MB stored. The nodes alone take 138 KB.
`new_names_are_refused_before…` and `ranges_stop_splitting…` have the bounds. The first reproductions grew the map with names of 100 KB,
which are now refused, so their passing shows little.

**What it cost.** A second format, `hence-registry-2-gzip`, for large maps alone. Each new name, key or deploy compresses the nodes and apps on the
controller's thread; not measured. Past 16,384 ranges, ranges grow, and moves take longer. A new cluster may have 256 ledgers, and no longer 4,096: each takes about 0.7 KB.

**What did not work.** Compressing from 1 MiB kept the test of etcd's alarm, whose map is just over that, from filling etcd. Nothing needs compression
that early. One bound on the whole document was not tried: placement would have to compress every draft, and ranges could crowd out keys.

**An independent check** found three ways past the bounds, which are now closed: a known name could come back with a zone or a path of any length
(`a_known_name_is_no_way_round…`), an import's copy of the families was not counted (`an_imports_copy_of_the_families…`), and `--ledgers` allowed more than fit.
A real cluster whose map had 1.7 MB of JSON went on through two lost leaders, a restart of its controller and a deploy.

**Settlements** had no bound either: what is kept of a ledger's lost records took up to 0.3 MB for each ledger at 16,384 ranges. They now list 4,096 spans
at most (rule 142). A loss that needs more is settled as keeping none, so every store sets its rows aside, and `hence ledger recover` picks the newest for each span by a
[salvage](range-lost-with-one-store.md), which goes through a ledger. That costs a second writing of the chosen rows, and keys from before the recovery get 410.
The tests are `rule_142_…` and `the_largest_map_has_room_to_settle_the_loss_of_every_ledger`. No real cluster was run so. A denser encoding was considered, but any grows with ranges times ledgers.

**Found by** the independent reviews of b050f8b.
