# `hence storage recover` waits in vain if the rows that it salvages turn out to be damaged

**Open.** Nothing more is lost by it.

**How it showed.** In the simulation (`--focus losses`, seed 6015293, just after 7fee5a2), a range went back to rows from before a ledger's recovery. Reading them showed a damaged block. All the rest came back, but
the command's wait did not end. By reading, the real one fails after two minutes with advice about room on the disks, and a second run gives the damaged ids up.

**Cause.** It waits until none of the spans is lost, and does not tell damage that has been found since from a report that is out of date.

**Not tried.** It was found too late.
