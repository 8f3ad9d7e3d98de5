// What live queries watch. See `Errand::Watch` in `src/errand.rs`.

import { counter, memo, type MutationContext, mutation, query } from "hence";

const panes = counter("panes");

/** Every write adds 1 to all of an id's panes. */
const addToAll = (ctx: MutationContext, id: string) => [0, 1, 2].forEach((pane) => panes.add(ctx, `${id}/${pane}`, 1));
export const repaint = mutation(addToAll);
export const repaintAsBarrier = mutation({ barrier: true }, addToAll);

const remembered = memo((ctx, id: string) => panes.get(ctx, id));
export const pane = query((ctx, id: string) => panes.get(ctx, id));
export const paneByMemo = query((ctx, id: string) => remembered.get(ctx, id));
export const paneByCallee = query((ctx, id: string) => ctx.call(pane, id, { affinity: id }));
