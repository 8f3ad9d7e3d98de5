// Finds and runs the `hence` program in this package. The program checks the processor itself.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readdirSync } from "node:fs";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";

const BUILDS = new URL("../../../bin/", import.meta.url);

/** Throws if the package was built for another system. */
export function programPath(): string {
  const system = `${process.platform}-${process.arch}`;
  const path = fileURLToPath(new URL(`${system}/hence`, BUILDS));
  if (existsSync(path)) return path;
  const advice = process.platform === "linux" ? "build Hence from source here" : "Hence needs Linux, in a container or virtual machine if need be";
  throw new Error(`this package's program is for ${readdirSync(BUILDS).join(", ")}, and this machine is ${system}; ${advice}`);
}

/** Explains an error of `spawn`. A program that exists is "not found" if its dynamic loader is missing. */
export function startFailure(cause: NodeJS.ErrnoException): Error {
  const reason = cause.code === "ENOENT" ? "it needs glibc, which this system lacks; build Hence from source here" : cause.message;
  return new Error(`cannot start the hence program: ${reason}`, { cause });
}

/** Runs a command on the cluster in `dir`, and returns its output without the last newline. */
export async function runCommand(dir: string, args: readonly string[], input = ""): Promise<string> {
  // The user's own settings must not send a test's calls to another cluster.
  const env = { ...process.env, HENCE_DIR: dir, HENCE_GATEWAY: undefined, HENCE_AUTHORITY: undefined };
  const child = spawn(programPath(), args, { env });
  await once(child, "spawn").catch((error) => Promise.reject(startFailure(error)));
  // A command may end without reading its input.
  child.stdin.on("error", () => {}).end(input);
  const [output, errors, [status, signal]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "close")]);
  if (status !== 0) throw new Error(`hence ${args[0]} failed (${signal ?? `status ${status}`}): ${errors.trim()}`);
  return output.replace(/\n$/, "");
}
