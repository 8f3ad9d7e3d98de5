// Follows `jobs.js` in the seeds that focus on sends. Each run of a request that writes also sends a request, which
// `cluster/outside.rs` answers, and has two keys expire. Requests share those keys and their dates, some of which are past.
const expiring = counter("Expiring");

const scheduleAlone = schedule;
schedule = (ctx, run, depth) => {
  scheduleAlone(ctx, run, depth);
  if (depth > 0) return;
  ctx.send({ url: "http://outside/", headers: { "Idempotency-Key": JSON.stringify(run) }, body: JSON.stringify(run) }, Answered, { run });
  for (const [id, period] of [["often", 20], ["seldom", 400]]) {
    expiring.add(ctx, id, 1);
    expiring.clear(ctx, id, { at: Math.round(ctx.now() / period) * period });
  }
};

export const Answered = mutation({ guard: computed }, async (ctx, { run, response }) => {
  const sawCause = (await families.Marks.get(ctx, `${run.request}`)) !== undefined && response.body === JSON.stringify(run);
  reports.put(ctx, "answer", { of: { Answer: run }, sawCause, isEarly: false, turn: await takeTurn(ctx, shifted({})) });
});
