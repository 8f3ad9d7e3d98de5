# HTTP/2 resets a path that HTTP/1.1 takes

**Found by** an independent test of routes.

**How it shows.** A request whose path has an unescaped `<`, `>` or backtick, or whose query has `"`, `<` or `>`, is reset over HTTP/2. HTTP/1.1 serves it. No URL may have those, and browsers escape them.

**The cause.** The `h2` crate parses `:path` with the `http` crate, which refuses them, and resets the stream before the gateway sees it. Neither has an option for that.

**Why it is open.** It would take a fork of either crate, or a second decoder of HPACK in front of them. To refuse such paths over HTTP/1.1 too would break programs that work.

**Test.** `known_issue_a_path_with_an_unescaped_angle_bracket_is_reset`.
