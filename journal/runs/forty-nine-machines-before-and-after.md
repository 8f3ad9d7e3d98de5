# 49 machines, before and after

**The question, written before the machines were borrowed.** What have the changes since [the peak](where-the-peaks-time-goes.md) gained in a fleet: in CPU, in a request's steps, and when a zone's relays are lost with full caches?
Too little budget is left for the whole size. 49 machines are the fewest on which earlier releases were measured.
