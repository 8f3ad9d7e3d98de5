# A half-written certificate chain was served

**Found by** reading, as [renewals](../renewing-certificates.md) were built.

**How it showed.** If the program that renews the file stalled for over a second between two certificates, the gateway served the first alone, which clients refuse.

**Cause.** Such a file parses, and nothing in it says that more is to come.

**Fix.** A chain with fewer certificates than the one served is taken only once it has stayed the same for ten minutes, or the one served has expired. To verify it instead would need the clients' roots, which a gateway does not have.

**Test.** `a_renewal_that_stalls_between_two_certificates_is_not_served`.

**Cost.** A renewal that really shortens the chain takes ten minutes, or a restart.
