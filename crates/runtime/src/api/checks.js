// Wraps a function's body in what must come first: its Standard Schema, and then its guard, which so sees the same
// arguments as the body. `guardName` is undefined unless the guard's value has to be computed.
(AppError, holdGuard, body, schema, guardName, guardValue) => {
  "use strict";
  // Together these keep the issues within what an error's data may hold.
  const MAX_ISSUES = 100, MAX_KEYS = 100, MAX_TEXT = 1000, MAX_TOTAL = 100_000;

  const guarded = (ctx, args) => {
    holdGuard(ctx, guardName, guardValue ? guardValue(args, ctx.user) : args?.[guardName]);
    return body(ctx, args);
  };
  const run = guardName === undefined ? body : guarded;
  if (schema === undefined) return run;

  const shorten = (text) => (text?.length > MAX_TEXT ? `${String(text).slice(0, MAX_TEXT).toWellFormed()}…` : text);
  const keyOf = (segment) => {
    const key = typeof segment === "object" ? segment?.key : segment;
    return typeof key === "number" ? key : shorten(String(key));
  };
  // Only what the standard defines is passed on. A library's own fields may hold all of the input, or not be JSON.
  const standard = ({ message, path }) => ({ message: shorten(message), path: Array.from(path ?? []).slice(0, MAX_KEYS).map(keyOf) });
  const firstOf = (issues, total = 0) =>
    Array.from(issues).slice(0, MAX_ISSUES).map(standard).filter((it) => total < MAX_TOTAL && (total += JSON.stringify(it).length));
  const proceed = (ctx, { issues, value }) => {
    if (issues) throw new AppError({ issues: firstOf(issues) });
    return run(ctx, value);
  };
  return (ctx, args) => {
    const result = schema["~standard"].validate(args);
    return typeof result.then === "function" ? result.then((it) => proceed(ctx, it)) : proceed(ctx, result);
  };
};
