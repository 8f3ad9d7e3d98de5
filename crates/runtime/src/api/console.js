// @ts-check
// The rest of the console's methods, which packages call unasked. Those that count, time or indent print no more than their labels.
/** @param {Record<string, (...values: unknown[]) => void>} console */
(console) => {
  const { log, warn } = console;
  for (const name of ["table", "dir", "dirxml", "group", "groupCollapsed", "count", "timeLog", "timeEnd"]) console[name] = log;
  for (const name of ["groupEnd", "countReset", "time", "clear"]) console[name] = () => {};
  console.assert = (holds, ...values) => void (holds || warn("Assertion failed", ...values));
};
