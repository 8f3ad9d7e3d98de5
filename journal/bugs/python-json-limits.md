# Python could not send or read all that TypeScript can

**Found by** an independent test of the clients.

**How it showed.** Text that is not ASCII took up to three times its size, and so could pass the limit on a body. A result that was nested 990 deep raised `RecursionError`.

**The cause.** `json.dumps` escapes such text by default, and `json.loads` recurses.

**The fix.** Arguments are sent as UTF-8. A result that is too deep is given to `json` one level at a time. Raising the limit on recursion would have changed it for the whole program.

**Tests.** "text is sent as UTF-8" and "a result may be nested more deeply than Python recurses".

**What it cost.** Nothing.
