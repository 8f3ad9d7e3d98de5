# A result's type said `undefined` where `null` came

**Found by** an independent test of the clients.

**How it showed.** A page checked the elements of a `getMany` for `undefined`, passed `tsc --strict`, and threw on `null`. A `Date` was typed as one, and came as a string.

**The cause.** The client's types allowed for JSON only at the top of a result.

**The fix.** They follow `JSON.stringify` throughout: `toJSON`, `undefined` in arrays, and collections that have no JSON.

**Tests.** `sdk/test/types.ts`.

**What it cost.** Pages that relied on the wrong types no longer compile.
