# Two gateways sent one try, and the app was told of the second's 409

**Found by** an independent test of `ctx.send`, which paused a serving machine for 2 s.

**How it showed.** About 20 of 1,800 charges left twice within a second. The receiver answered the repeat "409 in progress", and that was saved as the last response of a charge that had succeeded.

**Cause.** A dispatcher gives a silent gateway's order to another. Both got the claim's receipt, which named only the dispatcher, so both took it for their own.

**Fix.** The receipt names the gateway's try, and only that one sends.

**Test.** `only_one_of_the_gateways_that_are_given_an_order_sends_its_request`.

**Cost.** If the gateway whose claim was saved has died, the request always waits for the claim's 30 s.
