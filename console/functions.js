// What the chosen app's functions cost, and its log.
import { $, ask, element, whole } from "./page.js";

/**
 * @typedef {object} Row
 * @property {string} function
 * @property {number} calls
 * @property {number} errors
 * @property {number} cpu_seconds
 * @property {number} misses
 * @property {number | null} p50_seconds
 * @property {number | null} p99_seconds
 */

const SECONDS = 2;
const LINES = 200;

/** @param {Row} row */
function cells({ function: name, calls, errors, cpu_seconds, misses, p50_seconds, p99_seconds }) {
  const bounds = [p50_seconds, p99_seconds].map((bound) => (bound ? `< ${whole(bound * 1000)} ms` : "longer"));
  const cpu = `${((cpu_seconds * 1000) / calls).toFixed(2)} ms`;
  const texts = [name, whole(calls), whole(errors), cpu, (misses / calls).toFixed(1), ...bounds];
  return element("tr", {}, ...texts.map((text) => element("td", {}, text)));
}

/** @param {string} app */
async function showCosts(app) {
  const { functions } = /** @type {{ functions: Row[] }} */ (await ask("top", { app, seconds: SECONDS }));
  $("#functions tbody").replaceChildren(...functions.map(cells));
}

/** How far the log has been read. */
let tail = { app: "" };

/** @param {string} app */
async function showLog(app) {
  const log = $("#log output");
  if (tail.app !== app) {
    tail = { app };
    log.replaceChildren();
  }
  const more = /** @type {{ lines: string[], tail: typeof tail }} */ (await ask("logs", tail));
  tail = more.tail;
  log.prepend(...more.lines.reverse().map((line) => element("div", {}, line)));
  while (log.childElementCount > LINES) log.lastElementChild?.remove();
}

/** @param {() => string} chosenApp */
export function watchFunctions(chosenApp) {
  [showCosts, showLog].forEach(async (show) => {
    for (;;) {
      const second = new Promise((wake) => setTimeout(wake, 1000));
      // The header says why the cluster cannot be asked.
      if (chosenApp()) await show(chosenApp()).catch(console.warn);
      await second;
    }
  });
}
