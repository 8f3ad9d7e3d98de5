# A controller that restarted on a full cluster never granted leases

**How it showed.** While a cluster refused even deletes, each controller that restarted stopped granting leases. Once most had, every read got 503.

**Cause.** A controller grants nothing until a record of its own is saved (rule 17), and leaders refused that record for lack of room.

**Fix.** A leader always saves such a probe, as it does empty batches. A client's mutation that writes nothing is refused as before.

**Test.** `a_cluster_that_has_no_room_still_saves_a_controllers_probe`.

**Cost.** About a hundred bytes of the ballast, and a receipt, for each start of a controller.

**Found by** the independent reviews of b050f8b.
