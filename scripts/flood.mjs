// Keeps 300 calls of one function in flight, and says how they ended.
//
//   node scripts/flood.mjs URL,... APP KEY FUNCTION SECONDS
import { Agent, request } from "node:http";

const [urls, app, key, name, seconds] = process.argv.slice(2);
const gateways = urls.split(",");
const agent = new Agent({ keepAlive: true });
const end = performance.now() + 1000 * seconds;
const statuses = {};

function call(gateway) {
  return new Promise((done) => {
    const options = { method: "POST", agent, headers: { Authorization: `Bearer ${key}` } };
    request(`${gateway}/v1/apps/${app}/call/${name}`, options, (response) => response.resume().on("end", () => done(response.statusCode)))
      .on("error", () => done("lost"))
      .end();
  });
}

async function client(_, index) {
  while (performance.now() < end) {
    const status = await call(gateways[index % gateways.length]);
    statuses[status] = (statuses[status] ?? 0) + 1;
  }
}

await Promise.all(Array.from({ length: 300 }, client));
console.log(`The flood of ${app}.${name} got`, statuses);
agent.destroy();
