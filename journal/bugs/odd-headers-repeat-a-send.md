# A send was repeated if its 200 had many or odd headers

**Found by** an independent test of the connectors.

**How it showed.** A receiver answered 200 with 150 headers, a folded header, or a space in a header's name. Hence logged that it gave no answer, and sent the request again.

**The cause.** The HTTP library takes 100 headers by default, and fails the whole response for one that is malformed.

**The fix.** It takes 2,000, unfolds lines, and skips a header that it cannot read.

A response that is broken in its status line or its framing, such as by two lengths that differ, or that has a NUL in a header, still counts as none. Its request is sent again under the same key.

**Test.** `a_status_counts_whatever_headers_it_has`.

**Cost.** Room for those headers is allocated as each response is parsed.
