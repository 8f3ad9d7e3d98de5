# A frozen gateway opened connections and sent requests after `hence jobs --pause`

**Found by** an independent test of the known limits.

**How it showed.** A gateway was frozen while it was sending. The pause returned, and two seconds later the gateway woke, and sent requests on new connections.

**Cause.** The gateway looked at the pause when it handed a request to the thread that sends, and that thread never looked again. The same held for an origin or a secret that had been withdrawn.

**Fix.** Each request has a permit, which ends with the gateway's lease or with its map. The sending thread checks it as it begins, and again once the connection has been made. A request that fails goes back to the gateway, and uses no try.

A gateway can still be frozen between that check and its write to the socket. No check can close that gap, which to the receiver is the same as a slow network.

**Test.** `a_request_whose_connection_is_made_after_a_pause…` on real processes, and `the_permit_of_a_frozen_gateways_request…`.

**Cost.** A request that is being connected during a deploy, or a lapse of the lease, is connected again.
