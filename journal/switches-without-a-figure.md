# Switches that are off by default, and have no figure

Most switches trade speed for something, and the entry that measured each is named beside it. These four do not, so nothing was measured. Each default is the choice whose mistake shows at once.

| Switch | If it is wrongly off | If it were wrongly on |
|---|---|---|
| `hence join --listen-everywhere` | The node fails to bind, or cannot be reached | Its ports would be open on a public network, unnoticed |
| `hence storage drain --keep` | A drained node must join again to be used | The cluster would go on counting a machine that has been switched off |
| `hence bench run --no-limits` | A run on a busy host fails for its latency | A slow run would pass |
| `HENCE_TRACE`, in simulations | A failing seed is run once more | Every test would print each message: 128,000 lines for one of 28 simulated seconds |
