/// <reference lib="esnext.disposable" preserve="true" />
import { spawn } from "node:child_process";
import { once } from "node:events";
import type { Socket } from "node:net";
import { basename, resolve } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { Client, type ClientOptions } from "../../src/index.js";
import { refuseUnknown } from "../../src/options.js";
import { runCommand } from "./program.js";
import type { Report } from "./supervisor.js";

export interface ClusterOptions {
  /** Settings as `hence up` takes them, such as `["--request-limit-s", "5"]`. */
  settings?: readonly string[];
}

/** A real cluster of the smallest size, on ports and in a folder of its own. */
export interface TestCluster extends AsyncDisposable {
  /** Its folder, for `hence --dir`. */
  readonly dir: string;
  readonly gateways: string[];
  /** Deploys the app in `folder`, and returns a client with its key. */
  deploy<App = Record<string, unknown>>(folder: string | URL): Promise<Client<App>>;
  /** Returns another client with a deployed app's key, and a session of its own. */
  client<App = Record<string, unknown>>(app: string, options?: Omit<ClientOptions, "app" | "gateways" | "key" | "token">): Promise<Client<App>>;
  /** Runs a `hence` command on it, and returns what that printed. Rejects with its message if it fails. */
  run(args: readonly string[], options?: { input?: string }): Promise<string>;
  /** Stops its clients' watches and its processes, and deletes its folder. The end of this process does the same. */
  stop(): Promise<void>;
}

/** Starts a throwaway cluster, and resolves once it serves. It does not keep this process alive. */
export async function startCluster(options: ClusterOptions = {}): Promise<TestCluster> {
  refuseUnknown(options, { settings: true });
  const { report, stop: stopSupervisor } = await supervise(options.settings ?? []);
  if ("error" in report) {
    await stopSupervisor();
    throw new Error(report.error);
  }

  // A watch that outlived its cluster would retry for ever, and so a test that had failed would hang.
  const watchStops: (() => void)[] = [];
  class TestClient<App> extends Client<App> {
    override watch: Client<App>["watch"] = (...args) => {
      const stopWatch = super.watch(...args);
      watchStops.push(stopWatch);
      return stopWatch;
    };
  }
  const stop = () => {
    for (const stopWatch of watchStops.splice(0)) stopWatch();
    return stopSupervisor();
  };

  const [dir, gateways] = [report.dir, [report.gateway]];
  const cluster: TestCluster = {
    dir,
    gateways,
    async deploy(folder) {
      const path = resolve(typeof folder === "string" ? folder : fileURLToPath(folder));
      await cluster.run(["deploy", path]);
      return cluster.client(basename(path));
    },
    client: async (app, more) => new TestClient({ ...more, app, gateways, key: await cluster.run(["key", app]) }),
    run: (args, { input } = {}) => runCommand(dir, args, input),
    stop,
    [Symbol.asyncDispose]: stop,
  };
  return cluster;
}

async function supervise(settings: readonly string[]): Promise<{ report: Report; stop(): Promise<void> }> {
  const script = fileURLToPath(new URL("supervisor.js", import.meta.url));
  // Detached, it outlives a signal to the test's whole process group. A test's loaders and debugger are not for it.
  const child = spawn(process.execPath, [script, ...settings], { detached: true, env: { ...process.env, NODE_OPTIONS: undefined } });
  const ended = Promise.all([text(child.stderr), once(child, "close")]).then(([errors, [status, signal]]) => ({
    status,
    error: `the cluster's supervisor ended (${signal ?? `status ${status}`}): ${errors.trim()}`,
  }));
  const reported = once(createInterface(child.stdout), "line").then(([line]) => JSON.parse(line) as Report);
  const report = await Promise.race([reported, ended]);

  const handles = [child, ...([child.stdin, child.stdout, child.stderr] as Socket[])];
  for (const handle of handles) handle.unref();
  const stop = async () => {
    for (const handle of handles) handle.ref();
    child.stdin.destroy();
    const { status, error } = await ended;
    if (status !== 0) throw new Error(error);
  };
  return { report, stop };
}
