import { watchFunctions } from "./functions.js";
import { $, NO_ANSWER, ask, counted, element, millis, whole } from "./page.js";
import { Plot } from "./plot.js";

// The key comes in the fragment, which is never sent, and is then kept out of the history.
if (location.hash) sessionStorage.setItem("key", location.hash.slice(1));
history.replaceState(null, "", location.pathname);
addEventListener("hashchange", () => location.reload());

const plots = {
  rate: new Plot($("#plots"), "Requests a second", whole),
  p99: new Plot($("#plots"), "p99, at the slowest gateway", millis),
  executors: new Plot($("#plots"), "Executors", whole),
  hits: new Plot($("#plots"), "Cache hits", (share) => `${(share * 100).toFixed(1)}%`),
  lag: new Plot($("#plots"), "Frontier lag", millis),
};
let before = { nodes: [], apps: [], callable: {} };

function showPlots({ nodes, leaders }) {
  const live = nodes.filter((node) => node.up);
  const readings = (name) => live.map((node) => node.gauges[name]).filter(Number.isFinite);
  // Counters start again with their gateway, so each is compared with its own last reading.
  const earlier = new Map(before.nodes.map(({ id, pid, gauges }) => [`${id} ${pid}`, gauges]));
  const growth = (name) => {
    const last = ({ id, pid }) => earlier.get(`${id} ${pid}`)?.[name];
    return live.reduce((sum, node) => sum + (node.gauges[name] - last(node) || 0), 0);
  };
  const refused = growth("gateway.shed_total") + growth("gateway.failed_total");
  const rate = readings("gateway.answered_per_second").reduce((sum, rate) => sum + rate, 0);
  plots.rate.add(rate, refused > 0 && `and ${whole(refused)} refused`);
  plots.p99.add(rate > 0 ? Math.max(...readings("gateway.latency_p99_seconds")) : NaN);
  plots.executors.add(live.filter((node) => node.app).length);

  const hits = growth("gateway.cache_hits_total");
  plots.hits.add(hits / (hits + growth("gateway.cache_misses_total")));

  const lag = (node) => node.gauges["controller.frontier_lag_seconds"];
  const [worst] = live.filter((node) => Number.isFinite(lag(node))).sort((a, b) => lag(b) - lag(a));
  const ledger = worst?.gauges["controller.slowest_ledger"];
  plots.lag.add(worst && lag(worst), worst && `held by ledger ${ledger}, on ${leaders[ledger] ?? "no node"}`);
}

/** Of a large cluster, it lists only so many nodes in a zone, and only those that are sick. */
const MAX_SICK = 6;

function showNodes({ nodes, overview }) {
  const row = (name, up, details) =>
    element(
      "div",
      { className: up ? "node" : "node down" },
      element("span", {}, name),
      element("small", {}, details.filter(Boolean).join(" · ")),
    );
  const card = (zone) => {
    const here = nodes.filter((node) => node.zone === zone);
    const sick = here.filter((node) => !node.app && (!node.up || node.stuck));
    const groups = (overview?.groups ?? []).filter((group) => group.zone === zone);
    const rows = groups.map(({ roles, nodes, up, ranges }) =>
      row(`${whole(up)} of ${counted(nodes, "node")}`, up === nodes, [roles.join(", "), ranges > 0 && counted(ranges, "range")]),
    );
    const listed = overview ? sick.slice(0, MAX_SICK) : here.filter((node) => !node.app);
    for (const { id, up, stuck, draining, spare, roles, ledgers, ranges } of listed) {
      const holds = [ledgers.length > 0 && `ledger ${ledgers.join(", ")}`, ranges > 0 && counted(ranges, "range")];
      const state = [stuck ? "stuck" : !up && "down", draining && "draining", spare && "spare"];
      rows.push(row(id, up && !stuck, [...state, roles.join(", "), ...holds]));
    }
    if (sick.length > listed.length) rows.push(row(`and ${whole(sick.length - listed.length)} more`, false, ["see `hence status --all`"]));
    const executors = here.filter((node) => node.app && node.up);
    const apps = [...new Set(executors.map((node) => node.app))];
    if (apps.length > 0) rows.push(row(counted(executors.length, "executor"), true, apps));
    return element("div", { className: "card" }, element("h3", {}, `Zone ${zone}`), ...rows);
  };
  $("#zones").replaceChildren(...[...new Set(nodes.map((node) => node.zone))].sort().map(card));
}

/** Leaves a list alone unless it has changed, so that it does not close under the pointer. */
function offer(select, names) {
  const chosen = select.value;
  if (names.join("\n") === [...select.options].map((option) => option.value).join("\n")) return;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
}

function showApp({ apps, callable }) {
  offer($("#app"), apps.map((app) => app.name));
  const app = apps.find((app) => app.name === $("#app").value);
  offer($("#state").elements.family, app?.families ?? []);
  const [needsUser, fields] = [callable[app?.name] ?? {}, $("#call").elements];
  offer(fields.function, Object.keys(needsUser));
  fields.user.required = needsUser[fields.function.value];
  $("#about-app").textContent = app
    ? `code ${app.code} · ${counted(app.executors, "executor")}, of ${app.min} to ${app.max}`
    : "None yet: see `hence deploy`.";
}

/** `act` gives what to show beneath the form, which takes nothing more until then. */
function onSubmit(form, act) {
  form.onsubmit = async (event) => {
    event.preventDefault();
    const [{ result }, button] = [form.elements, form.querySelector(".row button")];
    // The second click of a double one can come after the answer to the first.
    button.onclick = (click) => click.detail < 2;
    button.disabled = true;
    Object.assign(result, { className: "", textContent: "Waiting…" });
    try {
      result.replaceChildren(...(await act(form.elements)));
    } catch (error) {
      Object.assign(result, { className: "bad", textContent: error.message });
    }
    button.disabled = false;
  };
}

const MAX_ELEMENTS = 100;

onSubmit($("#state"), async ({ family, id }) => {
  const question = { app: $("#app").value, family: family.value, id: id.value || null, limit: MAX_ELEMENTS };
  const { found, has_more } = await ask("state", question);
  const notice = has_more ? [element("p", {}, `There are more than these ${MAX_ELEMENTS}: see \`hence state --limit\`.`)] : [];
  if (question.id) return [...notice, JSON.stringify(found, null, 2)];
  const read = (name) => {
    id.value = name;
    $("#state").requestSubmit();
  };
  const link = (name) => element("button", { type: "button", onclick: () => read(name) }, name);
  return found.length > 0 ? [...notice, ...found.map(link)] : ["This family is empty."];
});
$("#state").elements.family.onchange = () => void ($("#state").elements.id.value = "");

onSubmit($("#call"), async (fields) => {
  const call = { app: $("#app").value, function: fields.function.value, arguments: fields.arguments.value };
  return [JSON.stringify(await ask("call", { ...call, user: fields.user.value || null }), null, 2)];
});
$("#app").onchange = $("#call").elements.function.onchange = () => showApp(before);
watchFunctions(() => $("#app").value);

/** What the page last knew may no longer be so. */
function showOnly(textContent) {
  Object.assign($("#verdict"), { className: "bad", textContent });
  $("#complaints").replaceChildren();
  $("main").hidden = true;
}

const MAX_STATUS_AGE_MS = 10_000;

for (;;) {
  const second = new Promise((wake) => setTimeout(wake, 1000));
  const stale = setTimeout(showOnly, MAX_STATUS_AGE_MS, NO_ANSWER);
  try {
    const status = await ask("status");
    const { gateways, waiting_for, warnings } = status.overview ?? { ...status, gateways: status.gateways.join(", ") };
    const textContent = status.serving ? `Serving at ${gateways}` : "Not serving";
    Object.assign($("#verdict"), { className: status.serving ? "" : "bad", textContent });
    const complaints = [...waiting_for, ...warnings.map((line) => `Warning: ${line}`)];
    $("#complaints").replaceChildren(...complaints.map((line) => element("li", {}, line)));
    [showPlots, showNodes, showApp].forEach((show) => show(status));
    $("main").hidden = false;
    before = status;
  } catch (error) {
    showOnly(error.message);
  }
  clearTimeout(stale);
  await second;
}
