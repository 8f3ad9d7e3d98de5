// What live queries run. It draws nothing, so its result changes only with what it reads, or with the code.
export const Watched = query(async (ctx, { steps }) => {
  const run = { request: 0, nonce: 0, version: VERSION, now: ctx.now() };
  return { version: VERSION, reads: await perform(ctx, { run, steps }) };
});
