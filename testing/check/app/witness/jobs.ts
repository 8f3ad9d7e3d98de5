// Requests that leave work to jobs. See `Errand::Jobs` in `src/errand.rs`.

import { counter, type MutationContext, mutation, query } from "hence";

const counts = counter("jobCounts");
/** What a job adds in place of 1 if it does not see its cause, or runs before its time. */
const WRONG = 1000;

type Job = { id: string; part: string; cause: string; at?: number };

async function count(ctx: MutationContext, { id, part, cause, at = 0 }: Job) {
  const isRight = (await counts.get(ctx, `${id}/${cause}`)) === 1 && ctx.now() >= at;
  counts.add(ctx, `${id}/${part}`, isRight ? 1 : WRONG);
}

const internal = { access: "internal" } as const;

export const plainJob = mutation(internal, count);
export const guardedJob = mutation({ ...internal, guard: { name: "job", value: ({ id }: Job) => id.slice(-1) } }, count);

export const flakyJob = mutation(internal, async (ctx, job: Job & { worksFrom: number }) => {
  await count(ctx, job);
  ctx.schedule(plainJob, { id: job.id, part: "chained", cause: job.part });
  if (Math.abs(ctx.now() - job.worksFrom + 250) < 250) throw new Error("not yet");
});

export const scheduleAndThrow = mutation(internal, (ctx, job: Job) => {
  ctx.schedule(plainJob, job);
  throw new Error("and so there is no job");
});

export const scheduleJobs = mutation(async (ctx, id: string) => {
  const job = (part: string) => ({ id, part, cause: "request" }), at = ctx.now() + 300;
  counts.add(ctx, `${id}/request`, 1);
  ctx.schedule(plainJob, job("plain"));
  ctx.schedule(plainJob, { ...job("timed"), at }, { at });
  ctx.schedule(guardedJob, job("guarded"));
  ctx.schedule(flakyJob, { ...job("flaky"), worksFrom: ctx.now() + 500 });
  await ctx.call(scheduleAndThrow, job("dropped"), { affinity: id }).catch(() => {});
  return ctx.now();
});

export const jobCounts = query(async (ctx, ids: string[]) => {
  const parts = ["request", "dropped", "plain", "guarded", "timed", "flaky", "chained"];
  return [ctx.now(), await Promise.all(ids.map((id) => counts.getMany(ctx, parts.map((part) => `${id}/${part}`))))];
});
