# Guarded windows under pauses, and two other leads

These follow up [the last checks](final-checks-rehearsed.md#untraced) and [D and F](promises-at-a047f025.md#every-failure).

| Lead | What was done | Result |
|---|---|---|
| A guarded window was emptied early | At 15dd581e, 24 clients counted in windows of 0.5 to 2 s for 300 s, through 190 pauses of up to 3 s | Not reproduced. Each of 57,309 answers had just its own window's earlier calls, and no expiry was left |
| A send came 1.6 s after `jobs --pause` | Scripted | [Fixed](../bugs/send-left-after-a-pause.md) |
| `--focus sends`, seed 42000334, at 15dd581e: 30 jobs overdue | Replayed | **Failed.** In its last 12 s one controller's date changed 96 times between two clocks that were two hours apart. That fits the known issue of a swinging date |
