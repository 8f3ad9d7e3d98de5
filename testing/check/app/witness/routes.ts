// One URL, which odd editions serve by another pattern, with a guard and an `access`. See `src/record/routes.rs`.

import { type MutationContext, route } from "hence";
import { tickets } from "./tickets";

const IS_ODD: boolean = false;

const punch = (ctx: MutationContext, { text }: { text: string }) => (tickets.add(ctx, text, 1), { body: ctx.uuid() });

export const punchByRoute = IS_ODD
  ? route.post("/queues/:line/punch", { guard: "line", access: "anyone" }, punch)
  : route.post("/queues/:queue/punch", punch);
