# Calls that had stopped waiting kept their seniority

**How it showed.** Under a lasting overload, clients that retried as they were told to were refused for tens of seconds, while a third of all calls were answered.

**The cause.** A refusal was remembered whether or not its client went on trying. An equal call that came much later, such as the same page asked for again, went before every true retry.

**The fix.** Seniority lapses if the client stays away for 3 s, and for half as long as it had waited, which leaves room for backing off.

**Tests.** `seniority_lasts_only_while_the_client_keeps_trying`.

**What it cost.** A function that sheds remembers its refusals in 12 MiB, up from 8.

**Found by** the independent reviews of b050f8b.
