// Each client behind one interface. Arguments are JSON text, and `join` gives the session afterwards.
//
// PYTHON names an interpreter that has the Python client installed. scripts/test-python makes one.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { Client } from "../dist/index.js";

function typescript(_, options) {
  const client = new Client(options);
  return {
    call: (name, args = "{}", options = {}) => client.call(name, JSON.parse(args), options),
    join: async (saved) => (client.session.join(saved), String(client.session)),
  };
}

function python(t, { giveUpAfterMs = 60_000, patienceMs = 2000, ...rest }) {
  const options = JSON.stringify({ ...rest, give_up_after: giveUpAfterMs / 1000, patience: patienceMs / 1000 });
  const driver = fileURLToPath(new URL("driver.py", import.meta.url));
  const child = spawn(process.env.PYTHON, [driver, options], { stdio: ["pipe", "pipe", "inherit"] });
  const [waiting, ended] = [[], once(child, "close").then(() => ({ error: { message: "the driver has ended" } }))];
  t.after(() => child.stdin.end());
  createInterface(child.stdout).on("line", (line) => {
    const [number, outcome] = JSON.parse(line);
    waiting[number](outcome);
  });
  const order = async (method, ...values) => {
    const answered = new Promise((resolve) => child.stdin.write(`${JSON.stringify([waiting.push(resolve) - 1, method, values])}\n`));
    const { result, error } = await Promise.race([answered, ended]);
    if (error) throw Object.assign(new Error(), error);
    return result;
  };
  return {
    call: (name, args = "{}", { idempotencyKey, ...options } = {}) => order("call", name, args, { ...options, idempotency_key: idempotencyKey }),
    join: (saved) => order("join", saved),
    order,
  };
}

export const clients = { typescript, python };
