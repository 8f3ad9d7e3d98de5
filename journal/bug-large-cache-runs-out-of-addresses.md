# A large cache panicked for want of addresses

It had the same cause, and has the same fix, as [the cache that outgrew its limit](bug-cache-outgrows-its-limit.md).
