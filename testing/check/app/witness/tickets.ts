// Each errand adds 1 to a counter of its own. See `src/errand.rs`.

import { counter } from "hence";

export const tickets = counter("tickets");
