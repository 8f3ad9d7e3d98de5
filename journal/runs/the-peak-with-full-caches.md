# The peak, with full caches

## A first rehearsal

**The question, written before the machines were borrowed.** Since [49 machines](before-the-second-peak.md) last held 401,000 requests/s, serving nodes have become guests, values carry their expiry, and relays read
registers before they push them. [The one fleet since](a-thousand-machines.md) collapsed. Do 28 serving and 21 storage machines still hold that rate, with full caches, calls through ten functions, and the loss of a zone's relays?
And where does each role's time go when its peers are on other machines? One machine has too few peers to say.
