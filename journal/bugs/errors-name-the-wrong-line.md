# Errors named the wrong line

**Found by** an independent test of errors and logs.

**How it showed.** Four faults had another line than in Node: destructuring `undefined`, a class field's value, a fault after text that is not ASCII, and an error whose message spans lines.

**The cause.** The engine recorded no place for the first two, and gave a call the place of its last argument. The bundler's columns counted UTF-16 units, and the engine's count bytes.

**The fix.** The engine records those places, and the bundler counts bytes. That last part needs a new deploy.

**Tests.** `a_fault_has_the_line_that_node_gives`.

**What it cost.** A few bytes of code for each call in the source.
