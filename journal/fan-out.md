# Murmurline's fan-out: on write, on read, or mixed

**Problem.** Timelines outnumber posts forty to one, so work belongs on the write. But an account with a million
followers cannot append to a million inboxes within 1 s and 8 MiB.

## Where to draw the line

The usual design marks an *account* as famous when it passes a threshold. At that moment all its followers must
learn to read its outbox. That is the million writes again, for an account that grew without posting, and until
they are done a follower can be served by neither way.

We decide for each *follow* instead. An account's first 10,000 followers subscribe; later ones note the account in a
set of their own and pull. Nothing is ever converted, so there is no gap. The price: a follow reads the size of a
set, every post is also written to an outbox, and a famous account's post still costs 10,000 appends.

## Measured

The yardstick's evening at 7,500 users and 6,000 requests a second, no faults, `a57d505`. The variants ran side by
side on a quiet machine, five cores each, three times. The most followed account has about 7,000 followers.

| Subscribers an account | CPU µs a request, all roles | Reads' p99, ms | Writes' p99, ms |
|---|---|---|---|
| All (on write) | 366, 352, 403 | 5.8, 5.7, 7.5 | 12.0, 11.8, 14.6 |
| 2,000 | 371, 372, 411 | 5.7, 5.5, 7.0 | 11.5, 11.5, 14.6 |
| 500 | 405, 378, 425 | 5.9, 6.1, 7.3 | 11.3, 11.5, 14.6 |
| None (on read) | did not finish in 110 s | | |

Fan-out on write was cheapest in every round, and its large records did not show in the p99, which we had expected
them to. So the limit is high, and serves only to bound a post. We did not measure limits above 7,000.

Pure pulling probably failed by our own fault: the merge read every active author's outbox and searched a growing list
for duplicates. A new user who follows a hundred celebrities would have met that. It now reads only the 25 authors
who posted last (`668abf7`). With that, side by side on a busy machine at 3,000 a second, one run: 667 µs on read,
497 on write, and no anomalies in either.

On a local cluster we made 1,000,000 follows of one account. Its three posts took 43, 39 and 10 ms, and all of 1,000
followers sampled across the million saw them in order.

## Trips

With nothing cached a timeline waits three times (inbox and filters; posts and counts; parents), and twice more for
a reader who pulls. A thread waits twice. Copying a post's text into the inbox
would save a trip, but would hide the missing cause that the app is there to show.
