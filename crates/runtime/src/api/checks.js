// Wraps a function's body in what must come first: its Standard Schema, and then its guard, which so sees the same
// arguments as the body. `guardName` is undefined unless the guard's value has to be computed.
(AppError, holdGuard, body, schema, guardName, guardValue) => {
  "use strict";
  const MAX_ISSUES = 100;

  const guarded = (ctx, args) => {
    holdGuard(ctx, guardName, guardValue ? guardValue(args, ctx.user) : args?.[guardName]);
    return body(ctx, args);
  };
  const run = guardName === undefined ? body : guarded;
  if (schema === undefined) return run;

  const keyOf = (segment) => {
    const key = typeof segment === "object" ? segment?.key : segment;
    return typeof key === "number" ? key : String(key);
  };
  // Only what the standard defines is passed on. A library's own fields may hold all of the input, or not be JSON.
  const standard = ({ message, path }) => ({ message, path: Array.from(path ?? [], keyOf) });
  const proceed = (ctx, { issues, value }) => {
    if (issues) throw new AppError({ issues: Array.from(issues).slice(0, MAX_ISSUES).map(standard) });
    return run(ctx, value);
  };
  return (ctx, args) => {
    const result = schema["~standard"].validate(args);
    return typeof result.then === "function" ? result.then((it) => proceed(ctx, it)) : proceed(ctx, result);
  };
};
