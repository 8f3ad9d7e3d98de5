// Comes before `app.js` in the seeds that focus on jobs. Each run of a request that writes also schedules a job, which
// schedules another. Each job and timer writes what it saw, which `history/jobs.rs` reads on the wire.
const reports = register("Reports");
const turns = counter("Turns");

const beginAlone = begin;
begin = async (ctx, program) => {
  const result = await beginAlone(ctx, program), last = program.steps.at(-1);
  if (last?.family === "Marks" && last.kind === "Write") schedule(ctx, { request: result.request, nonce: result.nonce }, 0);
  return result;
};

function schedule(ctx, run, depth) {
  const pick = (...choices) => choices[Math.floor(Math.random() * choices.length)];
  const at = pick(undefined, undefined, ctx.now() - 50, ctx.now() + 30, ctx.now() + 700);
  const job = pick(PlainJob, PlainJob, BarrierJob, GuardedJob, ComputedJob, FlakyJob);
  ctx.schedule(job, { run, depth, at, turn: pick(0, 1) }, { at });
}

/** Those who hold this guard count one after the other. */
async function takeTurn(ctx, guard) {
  turns.add(ctx, `${guard}`, 1);
  return [guard, await turns.get(ctx, `${guard}`)];
}

async function work(ctx, { run, depth, at }, guard) {
  const name = `${run.request}.${run.nonce}`;
  const mark = await families.Marks.get(ctx, `${run.request}`);
  const sawCause = mark === `${name}.0` && (depth === 0 || (await reports.get(ctx, `${name}.0`)) !== undefined);
  const turn = guard === undefined ? null : await takeTurn(ctx, guard);
  reports.put(ctx, `${name}.${depth}`, { of: { Job: [run, depth] }, sawCause, isEarly: ctx.now() < at, turn });
  if (depth === 0) schedule(ctx, run, 1);
}

// Each deploy changes these guards, under the jobs that are waiting.
const shifted = ({ turn = 0 }) => (turn + VERSION) % 2;
const computed = { name: "turn", value: shifted };

export const PlainJob = mutation((ctx, job) => work(ctx, job));
export const BarrierJob = mutation({ barrier: true }, (ctx, job) => work(ctx, job));
export const GuardedJob = mutation({ guard: "turn" }, (ctx, job) => work(ctx, job, job.turn));
export const ComputedJob = mutation({ guard: computed }, (ctx, job) => work(ctx, job, shifted(job)));
export const FlakyJob = mutation(async (ctx, job) => {
  await ctx.call(PlainJob, job, { affinity: `${job.turn}` });
  if (Math.random() < 0.3) throw new Error("not this time");
});

const PERIOD = 300;
export const Timer = mutation({ every: PERIOD, guard: computed }, async (ctx) => {
  const period = Math.floor(ctx.now() / PERIOD);
  reports.put(ctx, "timer", { of: { Timer: period }, sawCause: true, isEarly: false, turn: await takeTurn(ctx, shifted({})) });
  if (Math.random() < 0.1) throw new Error("not this time");
});
