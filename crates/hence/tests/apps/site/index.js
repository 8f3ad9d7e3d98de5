import { counter, mutation, query, register, route } from "hence";

const counts = counter("counts");
const owners = register("owners");
const json = (value) => ({ headers: { "Content-Type": "application/json" }, body: JSON.stringify(value) });

export const count = query((ctx, { id }) => counts.get(ctx, id));
export const shown = route.get("/counts/:id", async (ctx, { params }) => json(await counts.get(ctx, params.id)));
export const described = route.get("/café/:first/*rest", (ctx, request) => json(request));
export const echo = route.put("/echo", (ctx, { bytes }) => ({ status: 201, headers: { "Set-Cookie": ["a=1", "b=2"], "Content-Length": "1" }, body: bytes }));
export const me = route.get("/me", { access: "user" }, (ctx, { headers }) => json([ctx.user.id, headers.authorization]));
export const sized = route.head("/files/:name", (ctx, { query }) => ({ status: 200, headers: { "Content-Length": query.length } }));
export const raised = route.patch("/counts/:id", (ctx, { params }) => counts.add(ctx, params.id, 1));

// Writes, and then gives whatever response it was sent.
export const added = route.post("/counts/:id", { barrier: true }, (ctx, { params, text }) => {
  counts.add(ctx, params.id, 1);
  return text ? JSON.parse(text) : { body: ctx.uuid() };
});

const claim = async (ctx, { name }) => {
  if (await owners.get(ctx, name)) return false;
  owners.put(ctx, name, true);
  return true;
};
export const claimByCall = mutation({ guard: "name" }, claim);
export const claimed = route.post("/names/:name", { guard: "name" }, async (ctx, { params }) => json(await claim(ctx, params)));
export const callsRoute = mutation((ctx) => ctx.call(added, {}));
