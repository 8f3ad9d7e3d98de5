# An export to a volume or a link failed at its end

**How it showed.** In an independent test, an export to an empty mount point wrote all its lines elsewhere, and then failed with an error number.

**Cause.** The finished folder is renamed over `out`.

**Fix.** A link is followed first. A mount point is refused at once, with what to name instead: moving files into it one by one could leave half an export.

**Tests.** `it_follows_a_link_and_says_what_to_name_in_a_volume`.

**Cost.** None.
