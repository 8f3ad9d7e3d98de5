# Rows that were read again past a hole differed from a store that had been down

**How it showed.** In the simulation (`--focus losses`, seed 9105213), a settlement said that a span kept all of a loss, and its replicas had none. In a scripted form, the replicas then differed for good.

**Cause.** Rows that are set aside with none of a loss go on without it once they can be read, even if the settlement leaves their span out. It listed them only if no store had any of the loss (rule 176).
So a store that came back with all of a hole had no reason to give way.

**Fix** (rule 214). A replay goes past a loss only in the spans that the settlement lists with just what its rows have. Where it lists nothing, the store says that it is waiting, and a controller adds those spans:
with all of the hole if a store that has it is up by then, and otherwise with none.

The first fix listed, once, all rows that were not known to be unreadable. That left out rows that were mended later, and those of a store with nothing whole. It also listed rows that had yet to be tried, so the only good copy
could give way to rows that then proved damaged.

**Tests.** `rule_214_rows_that_are_read_again_past_a_hole…` and `rule_214_rows_that_are_mended_after_a_hole_is_settled…`.

**Cost.** A field in stores' reports. Such rows are read twice, and come back a second later. If the map has no room for their spans (rule 142), they need `hence storage recover`.
