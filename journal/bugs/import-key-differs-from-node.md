# `importKey` gave the wrong verdicts

**Found by** an independent test of reported faults.

**How it showed.** A private RSA key of 2,560 bits, or with an exponent of 3, was called bad data. Four bytes passed as an HMAC key of 256 bits.

**Cause.** Each of ring's refusals became a `DataError`, and `length` was not read.

**Fix.** What ring cannot use is a `NotSupportedError` that says why, and `length` must match.

**Test.** `a_key_is_refused_for_the_right_reason`.

**Cost.** Those RSA keys still cannot sign.
