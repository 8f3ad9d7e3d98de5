# An expiry wiped a concurrent write with a later date

**How it showed.** In an independent test of expiries, a slow mutation gave 100 keys an hour, while a quick one gave them short lives. In six rounds of eight, a key was read back and then gone.

**Cause.** `Change::races` fences a request only at a date that it saw. A batch reads the dates, the request is stamped, and the batch's record then clears the key and all its dates.

It is open, and no fix has been tried.
