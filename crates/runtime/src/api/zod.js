// Has zod 4 prepare the schemas of functions' arguments before the top level is fixed. It would otherwise do so in every call.
//
// Nothing is validated, so none of the app's checks, defaults or transforms runs. Zod prepares an object's schema before it reads
// its input, and is given an input that throws at the first read.
(schemas) => {
  "use strict";
  // Each takes up to about 0.2 ms of every load. Any others are prepared in the calls that use them.
  const MAX_OBJECTS = 200, MAX_PARTS = 5000, USES_UNTIL_COMPILED = 3;
  const INNER = ["element", "innerType", "in", "out", "keyType", "valueType", "left", "right", "rest", "catchall"];

  const stop = () => { throw undefined; };
  const unreadable = new Proxy({}, { get: stop, has: stop, ownKeys: stop, getOwnPropertyDescriptor: stop });
  const attempt = (work) => { try { return work(); } catch {} };

  const parts = new Set(schemas);
  let objects = 0;
  for (const schema of parts) {
    const internals = attempt(() => schema._zod), def = internals?.def;
    if (!def || objects === MAX_OBJECTS || parts.size > MAX_PARTS) continue;
    attempt(() => {
      const inner = [...INNER.map((name) => def[name]), ...(def.options ?? []), ...(def.items ?? []), ...Object.values(def.shape ?? {})];
      inner.forEach((it) => parts.add(it));
    });
    if (def.type !== "object" && !def.discriminator) continue;
    objects++;
    for (let use = 0; use < USES_UNTIL_COMPILED; use++) attempt(() => internals.parse({ value: unreadable, issues: [] }, { async: false }));
    // A union reads its input first, and then makes its table.
    if (def.discriminator && !def.unionFallback) attempt(() => internals.parse({ value: { [def.discriminator]: unreadable }, issues: [] }, { async: false }));
  }
};
