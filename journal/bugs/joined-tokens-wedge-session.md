# A session that had joined many others could make no more calls

**How it showed.** With about 820 tokens, or 420 behind HAProxy, every call got 431 for good.

**The cause.** Only a call's answer made the tokens fewer, and they no longer fitted a call's header.

**The fix.** `POST /v1/apps/{app}/session` joins tokens and runs nothing. The client uses it, 6 KB at a time, until the rest fit.

**Tests.** "more tokens than fit a header are joined first" (client), and `a_gateway_joins_tokens_without_a_call` (end to end).

**What it cost.** One more path, and a round trip for each 150 tokens.

**A later review** found the same in `hence call`, where each command that runs beside others leaves a token in the folder. It now joins them in the same way.
The test is `the_command_line_joins_more_tokens_than_fit_a_header`.
