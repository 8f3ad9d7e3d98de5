# Some enums and imports changed their meaning

**How it showed.** 82 small programs were run here, and under `tsc` and Node. These deployed, and gave another answer with a 200.

| Program | The cause | The fix |
|---|---|---|
| `enum E { A = Other.A }`, with a string from another file or a constant, had `"A"` among its values. It could overwrite another member | oxc maps back to its name whatever it does not know to be a string | That is decided when it runs (rule 166) |
| `const { limit } = await import("package")` was `undefined`, and so with `import * as`, if CommonJS passed that on from another file | Only a file's own exports were named | The four forms that Node knows are followed |
| ``import(`./locale/${name}.js`).catch(...)`` took a file that is there for absent. So did a plain template, or parentheses | Only a string was bundled | Literals are bundled, and the rest is checked as a `require` is (rule 163) |
| An enum in two blocks of a namespace lost members. A namespace's `export declare` meant an outer variable. A member with its enum's name, or with half a character, was wrong | oxc's transform | They fail the deploy |
| The string `"<hence\x30>"` became `"</"` | It was printed as the mark that stands in templates | The mark has a NUL, which no printed string has |

**Tests.** One for each, from `an_enum_maps_only_numbers…` on, in `bundler/tests/bundling.rs`.

**Cost.** Those rare programs no longer deploy. A computed `import()` settles a few promise jobs later. Bundles that were made before keep their meaning until they are deployed again.
Forty apps that use npm packages give what they gave before.

**Left as they are.** Decorators, `accessor` and `declare const enum` fail loudly.

**An independent check** compared 17 more programs with `tsc`, and mended three forms that had been left (`rare_forms_keep_their_meaning`, and the two tests after it):

- A namespace's exported `const` was a plain variable inside it, so a function had no `this`. Each use now names the namespace (rule 167), at the cost of a property lookup.
  oxc makes no member until a declaration with a pattern ends, so in `export const { f } = o, g = f(), c = N.f`, `f` had no `this` and `c` was `undefined`.
  Each part is now a declaration of its own, and a call within the pattern fails the deploy (`a_namespaces_constant_is_its_member_as_soon…`).
  At first one in the initialiser did too, which refused callbacks that had worked; such a call now names the namespace (`functions_that_a_namespace_exports_by_one_pattern…`).
- `1 ** Infinity` in an enum was 1. Such a power is now worked out when the enum runs.
- `module.require("./b")` threw, which a `try` hid. Such a call is now one of `require`. The property itself is still absent, since packages such as lodash ask for it to tell Node from a browser.

**Three differences are not bugs**, and the reference names them. `import {} from` runs its file, as in JavaScript and under `verbatimModuleSyntax`.
An enum's `-0` keeps the sign that `tsc` computes with and then does not print. ECMAScript leaves nonstandard date strings to the engine.

**The last differences** were then taken one by one.

- Fixed: `(f) = () => {}` named the function, since oxc drops the parentheses. It now passes through a call (`a_variable_in_parentheses_gives_no_name…`).
- Not bugs, since the source's meaning is kept: in an enum, `({ A })` means the member, which `tsc` fails to qualify; an unnamed default class is called `default`, where `tsc` makes up `default_1`;
  and a CommonJS export after a spread is found, where Node's scan misses it.
- Not bugs either: there is no `process`, `__dirname` or `module.id`, as in a browser; a result of `undefined` is sent as `null`; and an enum's member with no value after a computed one is an error to `tsc`.

**Two that a `catch` could hide** were fixed last.

- `require.resolve` was absent, so a file that was there was taken for missing. With a literal name it now gives a path, and any other name is checked like that of a computed `require`.
  To require such a path fails loudly (`require_resolve_finds_what_is_there…`).
- A getter that a namespace's pattern ran could not call a name from earlier in that pattern, and the pattern's default functions had names. The pattern now assigns the members
  itself, as under `tsc` (`bundler/src/patterns.rs`). That replaced the refusal of a call within the pattern (`a_namespaces_constant_is_its_member_as_soon_as…`).

`(f!) = () => {}` names its function, as `(f as any) = () => {}` does. `tsc` keeps the parentheses of only the first, which is an accident of its printer.

The engine itself agreed with Node on 84,000 generated expressions of big integers, numbers, arrays, strings, dates and regular expressions, but for 36 of the last. In the four of those that were read, Node splits a character in two.

**An independent check** compared 19 more namespaces with patterns, and a dozen uses of `require.resolve`, with `tsc` and Node. Only Node's own modules differed, which are absent here.
Forty apps that use npm packages still deployed.
