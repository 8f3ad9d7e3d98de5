# A frozen gateway opened connections and sent requests after `hence jobs --pause`

**Found by** an independent test of the known limits.

**How it showed.** A gateway was frozen while it was sending. The pause returned, and two seconds later the gateway woke, and sent requests on new connections.

**Cause.** The gateway looked at the pause when it handed a request to the thread that sends, and that thread never looked again. The same held for an origin or a secret that had been withdrawn.

**Fix.** Each request has a permit, which ends with the gateway's lease or with its map. The sending thread checks it each time that the request goes on, until it has a connection. A request that fails goes back to the gateway, and uses no try.

The first form checked only at the start, and when the request's own connection had been made. An independent test found that a request which is still being dialled takes any connection that another frees, and passed neither check then.

A gateway can still be frozen between that check and its write to the socket. No check can close that gap, which to the receiver is the same as a slow network.

**Test.** `a_request_whose_connection_is_made_after_a_pause…` and `a_request_that_is_being_dialled…` on real processes, and `the_permit_of_a_frozen_gateways_request…`.

**Cost.** A request that is being connected during a deploy, or a lapse of the lease, is connected again.

## Jobs

A gateway that froze between its check and its write to an executor passed the job on when it woke. Now the executor checks too. If its cache's frontier is more than half a lease past the date on a job's step, it hands the step back,
and the gateway looks at its map and its lease again. A pause returns without a frozen gateway only once that one's lease has ended, which takes most of a lease.

The test is `a_step_that_reaches_its_executor_long_after_a_pause…`. The cost is one comparison for each step. A step that has really been half a second on its way waits a heartbeat more.

A step of over 64 KiB is not checked, as to send it again would only make a slow link slower. A step is also taken if the executor's cache is that far behind too, or if the lease was already half over. That cannot be told from a job which reached a slow executor before the pause, and those are allowed to finish.

## Why a send's gap cannot be closed

The receiver is outside, and checks nothing. Whatever a gateway does last before it writes, it may freeze just after, for any length of time. The pause could then only wait for that gateway for ever, or return and be wrong.

`known_issue_a_gateway_that_froze_just_before_writing_a_request…` shows that on real processes, and `known_issue_a_large_step…` shows a job's gap.
