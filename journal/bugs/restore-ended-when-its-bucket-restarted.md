# A restore ended when its bucket's server restarted

**Found by** an independent test of operators' commands.

**How it showed.** The server refused connections for ten seconds, and `hence restore` failed within one.

**The cause.** A refused connection was never tried again, so that a wrong address would fail at once.

**The fix.** It is waited out for the usual minute once the server has answered a read.

**Tests.** `a_refused_connection_is_waited_out_once_the_server_has_answered`.

**What it cost.** Nothing.
