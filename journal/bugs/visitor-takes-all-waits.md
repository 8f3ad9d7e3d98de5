# One visitor could take all the memory for waits

**Found by** an independent test.

**How it showed.** One caller with no credential got all the others' live queries refused.

**Cause.** They had one budget together.

**Fix.** An address may hold only as much as it leaves free.

**Test.** `no_address_can_take_the_room_of_other_callers_with_no_credential`.

**Cost.** Visitors behind one address have half the room.
