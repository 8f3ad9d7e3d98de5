# A page in reverse was refused at a field of 1,024 bytes

**How it showed.** A mutation read a page after such a field, and then eight entries down past it. It got a 422 for a read that was too large.

**Cause.** The second page went on from where the first began, which is the field's name and a zero byte. The store took that bound for a name that was too long.

**Fix.** The store does not count that byte of such a bound.

**Test.** `a_page_in_reverse_passes_a_field_of_the_greatest_length`.

**Cost.** None.

**Found by** an independent check of reads against a model.
