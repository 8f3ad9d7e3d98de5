# Dates that are not in ISO's form were read otherwise than in Node

Found by test262, and by comparing generated texts with Node 20.

**How it showed.** `new Date("0099/1/31")` was in the year 99, where Node has 1999. Many texts that Node refuses were dates, so a check of input with `isNaN(Date.parse(text))` let more through.

**Cause.** QuickJS has its own rules for such texts. Eight edits had mended single cases.

**Fix.** `engine/dates.c` replaces the parser and those edits. It was compared with Node on 800,000 texts, of which half were random tokens and half were damaged forms of 16 real ones. Node read 254,317 of them as dates.

| Texts that differ | Why |
|---|---|
| 68 | They have an offset without minutes, a comma before the decimals, or over nine decimals. ISO 8601 allows those, and the guide has told apps to use that standard, so they keep their meaning. One script of test262 fails for this |
| 4 | They have an offset of eleven digits, with which Node's arithmetic overflows |

**Tests.** `a_text_that_is_not_in_isos_form_is_the_date_that_it_is_in_node_or_none`, and `the_forms_of_iso_8601_that_node_lacks_are_read_too`.

**Cost.** Some texts that were dates are now invalid, as in Node: those with a European zone's name, such as `CET`, and a day with an offset but no time. An index whose function reads such texts is not built again by itself.
