# After a fork, Python's callers got each other's answers

**Found by** an independent test of the clients.

**How it showed.** A program made one call and then forked, as `multiprocessing` and preloading web servers do. About a tenth of its workers' calls returned another user's result and token.

**The cause.** The children inherited the parent's idle connection. All wrote to it, and each read whichever response came next.

**The fix.** A client keeps one pool of connections for each process id. `os.register_at_fork` was not used, as a server that forks from C need not run those hooks. An inherited pool is kept and never touched, because another thread may have held its lock at the fork.

**Tests.** "processes that a fork has made share no connection", in `sdk/conformance/scripted.test.mjs`.

**What it cost.** A `getpid` for each attempt.
