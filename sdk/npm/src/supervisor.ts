// The process that owns one throwaway cluster. Its arguments go to `hence up`, and it prints one line: a `Report`.
//
// **The cluster lasts only until this process's standard input closes.** The kernel closes that when the test's process
// ends, however it ends, so no exit handler there is relied on.
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { claimPorts } from "./ports.js";
import { runCommand } from "./program.js";

export type Report = { dir: string; gateway: string } | { error: string };

const signals = ["SIGINT", "SIGTERM", "SIGHUP"].map((signal) => new Promise((heard) => process.on(signal, heard)));
const released = Promise.race([once(process.stdin.resume(), "close"), ...signals]);
// The test's process may be gone before the report.
process.stdout.on("error", () => {});
const report = (outcome: Report) => process.stdout.write(`${JSON.stringify(outcome)}\n`);

let dir: string | undefined;
try {
  dir = await mkdtemp(resolve(tmpdir(), "hence-test-"));
  // Another system would fail at the ports, which hides the cause.
  await runCommand(dir, ["--version"]);
  const port = await claimPorts();
  await runCommand(dir, ["up", "--detach", "--serving=1", "--storage=3", `--port=${port}`, ...process.argv.slice(2)]);
  report({ dir, gateway: `http://127.0.0.1:${port}` });
  await released;
} catch (error) {
  report({ error: (error as Error).message });
}
if (dir !== undefined) {
  // `hence up` writes this before it starts any node.
  if (existsSync(join(dir, "cluster.json"))) await runCommand(dir, ["down"]);
  await rm(dir, { recursive: true, force: true, maxRetries: 3 });
}
process.stdin.destroy();
