# The namespace of a JSON file lacked most of its keys

**How it showed.** An independent test wrote `import * as fees from "./fees.json"`. `fees.gold` was right, but `fees[plan]` was undefined, and a mutation saved a fee of 0 with a 200.

**The cause.** An ES module's exports are named in advance, and the bundler named only those that some file spelt out.
It also took a JSON file with the keys `__esModule` and `default` for compiled code, and unwrapped it.

**The fix.** `import *` and `import()` give a frozen object with every key. After an `export *`, the module itself exports them all. Its `default` is always the whole file.

**What failed.** At first all three got a module with every key. The engine links exports in quadratic time, so at 30,000 keys a call or a deploy passed its limit of CPU time.

**The tests** are `the_namespace_of_a_json_file_has_every_key` and `the_namespace_of_a_json_file_may_have_very_many_keys`.

**The cost.** A copy of the file's top level in each engine. An `export *` of a file with tens of thousands of keys fails the deploy. Files that are imported by name or as a default are as before.

An independent test attacked the fix on real processes.
