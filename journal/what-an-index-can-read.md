# What an index's function can read

## The problem

A deploy must build an index again if its function would now give other entries. It hashed what a walk in JavaScript found from that function.
Three independent tests [found 25 places](bugs/changed-index-counted-as-built.md) that the walk could not see, and each round of fixes added a case for each. It failed open: what it did not know of counted as unchanged.

## The options

| Option | |
|---|---|
| Hash the whole bundle | Sound, but every deploy would close every index for as long as its build takes |
| Do that only if the app has touched a built-in object | zod and core-js do, so the same for their users |
| Store the hash of a complete walk as the definition | Every index would be built again after each upgrade, as the built-in objects are part of it. Executors check definitions too, and polyfills keep random names |
| **Walk the live code and the new code with one program, at the deploy** | Chosen |

## What was built

- **The engine gives each object's parts** (`engine/parts.c`): its flags, prototype, properties with their flags, and what its class holds. No getter or trap runs. A class that is not listed there is unknown.
- **The walk** (`index/reach.rs`) begins from the function and from every built-in prototype. A global counts if some code that it has met names it, or can get the global object.
  If it meets anything unknown, `import.meta` or a late ES module, the whole bundle counts.
- **Two runs of the top level are compared.** If what the function holds or names differs, the deploy is refused. Any other value that differs is left out, as it is no constant.
- **The manifest keeps that hash beside the definition,** from level 2 on. Executors check only the definition, which has the form that 424dc34a gave it.
  If the definition is the live one and the hash is not, the deploy fetches the live code and walks that too. So an upgrade builds nothing, and the walk may change in any release.

## What it costs

A deploy with indexes runs the top level three times, and twice more if it must walk the live code. Executors no longer make the second walk.
An index is built again if the app changes a built-in prototype, or any global while the function can get the global object, whether or not it reads that.

## What is left

The walk cannot see code get `Function` with no word for it, as by `f["constr" + "uctor"]`. So [a run that compiles code that way is refused](bugs/index-read-a-global-unnoticed.md).
