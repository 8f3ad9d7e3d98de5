# One controller could count twice towards a lease

**Found by** a reading of the code, in an independent test. It has been shown only among stand-ins.

**How it showed.** A controller with `--listen-everywhere` answers at any address that its machine has. If another controller's floating address moves there, a gateway gets two grants of three from one process, and can miss a barrier that the other two clear.

**Cause.** A gateway counted grants by address.

**Fix.** Each grant already names its process's clock. A gateway ignores the grants, and the word on barriers, from an address whose process it counts at another.

**Test.** `a_controller_that_answers_at_two_addresses_is_no_majority_of_three`.

**Cost.** A comparison for each controller in each grant.
