import { query } from "hence";
import * as cases from "./cases.js";

export const answer = query((ctx, { name, inputs }) => cases.answer(name, inputs));
/** Functions cannot make keys for RSA, so those are reused. */
export const issue = query((ctx, earlier) => Promise.all(earlier.map((it) => cases.issue(it.jwk.n ? it : { alg: it.alg }))));
