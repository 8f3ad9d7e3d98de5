#!/usr/bin/env node
// What `npx hence` runs: it starts the program on the same terminal, passes signals on, and ends as the program ends.
import { spawn } from "node:child_process";
import { constants } from "node:os";
import { programPath, startFailure } from "./program.js";

const FORWARDED = ["SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT"] as const;

function fail(error: Error): never {
  console.error(`error: ${error.message}`);
  process.exit(1);
}

function launch(): void {
  const parent = process.ppid;
  for (const signal of FORWARDED) process.on(signal, () => child.kill(signal));
  const child = spawn(programPath(), process.argv.slice(2), { stdio: "inherit" });
  child.on("error", (error) => fail(startFailure(error)));
  child.on("exit", (status, signal) => {
    if (signal === null) process.exit(status ?? 1);
    process.removeAllListeners(signal);
    process.kill(process.pid, signal);
    // Node ignores some signals.
    process.exit(128 + constants.signals[signal]);
  });

  // npx runs this under `sh -c`, and signals only that shell. Debian's dies without passing the signal on.
  if (process.env.npm_lifecycle_event === "npx" && /^['"]?hence['"]?$/.test(process.env.npm_lifecycle_script ?? "")) {
    const watch = setInterval(() => {
      if (process.ppid === parent) return;
      clearInterval(watch);
      child.kill("SIGTERM");
    }, 100);
  }
}

try {
  launch();
} catch (error) {
  fail(error as Error);
}
