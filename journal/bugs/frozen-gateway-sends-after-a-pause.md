# A frozen gateway opened connections and sent requests after `hence jobs --pause`

**Found by** an independent test of the known limits.

**How it showed.** A gateway was frozen while it was sending. The pause returned, and two seconds later the gateway woke, and sent requests on new connections.

**Cause.** The gateway looked at the pause when it handed a request to the thread that sends, and that thread never looked again. The same held for an origin or a secret that had been withdrawn.

**Fix.** Each request has a permit, which ends with the gateway's lease or with its map. The sending thread checks it each time that the request goes on, until it has a connection. A request that fails goes back to the gateway, and uses no try.

The first form checked only at the start, and when the request's own connection had been made. An independent test found that a request which is still being dialled takes any connection that another frees, and passed neither check then.

A gateway can still be frozen between that check and its write to the socket. No check can close that gap, which to the receiver is the same as a slow network.

**Test.** `a_request_whose_connection_is_made_after_a_pause…` and `a_request_that_is_being_dialled…` on real processes, and `the_permit_of_a_frozen_gateways_request…`.

**Cost.** A request that is being connected during a deploy, or a lapse of the lease, is connected again.
