// The app of `end_to_end/sends/`.
import { feed, type Incoming, mutation, type Outgoing, query, register } from "hence";

const posts = register<boolean>("posts");
const responses = feed<Incoming>("responses");

export const answered = mutation({ access: "internal", guard: "id" }, (ctx, { id, response }: { id: string; response: Incoming }) =>
  responses.append(ctx, id, response),
);

export const post = mutation((ctx, { id, request, throws }: { id: string; request: Outgoing; throws?: boolean }) => {
  posts.put(ctx, id, true);
  const job = ctx.send(request, answered, { id });
  if (throws) throw new Error("and so nothing is sent");
  return job;
});

export const exists = query((ctx, id: string) => posts.get(ctx, id));
export const responsesTo = query((ctx, ids: string[]) => Promise.all(ids.map((id) => responses.newest(ctx, id))));

export const postPreview = mutation((ctx, { url, text }: { url: string; text: string }) => {
  const body = text.slice(0, -1);
  ctx.send({ url: `${url}?${body.at(-1)}`, body, headers: { Title: text, "Idempotency-Key": "own" } }, answered, { id: "preview" });
});

export const notify = mutation((ctx, url: string) => ctx.send({ url }));

export const notifyAt = mutation((ctx, { url }: { url: string; at: number }) => ctx.send({ url }));

export const notifyAll = mutation({ access: "internal" }, async (ctx, origin: string) => {
  const paths = ["a", "a", "b", "c", "d"].toSorted(() => Math.random() - 0.5);
  for (const path of paths) ctx.send({ url: `${origin}/${path}` });
  await Promise.all(paths.map((affinity) => ctx.call(notify, `${origin}/callee`, { affinity })));
  await ctx.call(notifyAt, { url: `${origin}/dated`, at: ctx.now() });
  ctx.schedule(notify, `${origin}/later`, { at: ctx.now() + 1 });
});
export const notifyAllSoon = mutation((ctx, origin: string) => ctx.schedule(notifyAll, origin));

type Ping = { url: string; salt: number; spins: number; throws: boolean };

export const ping = mutation(async (ctx, { url, spins, throws }: Ping) => {
  await posts.get(ctx, ctx.uuid());
  ctx.send({ url });
  await posts.get(ctx, ctx.uuid());
  if (throws) throw new Error("and so nothing is sent");
  let sum = 0;
  for (let i = 0; i < spins; i++) sum += i;
  return sum;
});

export const pingAll = mutation({ access: "internal" }, async (ctx, url: string) => {
  const order = [0, 1, 2, 3, 4].toSorted(() => Math.random() - 0.5);
  const [isSlow, throws] = [url.endsWith("slow"), url.endsWith("throws")];
  const calls = order.map((i) => {
    const args = { url, salt: Math.random(), spins: isSlow && i === 0 ? 3e6 : 0, throws: throws && i === 0 };
    return ctx.call(ping, args, { affinity: `${i}` });
  });
  await Promise.allSettled(calls);
});
export const pingAllSoon = mutation((ctx, origin: string) => {
  for (const path of ["quick", "slow", "throws"]) ctx.schedule(pingAll, `${origin}/${path}`);
});

type Ticket = { origin: string; order: number };

export const ship = mutation({ access: "internal" }, (ctx, { origin, order }: Ticket) => ctx.send({ url: `${origin}/ship/${order}` }));
export const takeTicket = mutation(async (ctx, ticket: Ticket) => {
  for (let reads = Math.random() * 8; reads > 0; reads--) await posts.get(ctx, ctx.uuid());
  ctx.send({ url: `${ticket.origin}/ticket` }, ship, ticket);
});
export const takeTickets = mutation({ access: "internal" }, (ctx, origin: string) =>
  Promise.all([0, 1, 2, 3, 4].map((order) => ctx.call(takeTicket, { origin, order }))),
);
export const takeTicketsSoon = mutation((ctx, origin: string) => ctx.schedule(takeTickets, origin));

export const report = mutation({ access: "internal" }, (_ctx, _date: number) => {});
export const bill = mutation((ctx, { url, date }: { url: string; date: number }) => {
  ctx.send({ url });
  ctx.schedule(report, date);
});
export const billAll = mutation({ access: "internal" }, async (ctx, origin: string) => {
  for (const customer of [0, 1, 2]) {
    await posts.get(ctx, ctx.uuid());
    await ctx.call(bill, { url: `${origin}/${customer}`, date: ctx.now() });
  }
});
export const billAllSoon = mutation((ctx, origin: string) => ctx.schedule(billAll, origin));
