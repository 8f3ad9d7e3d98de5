import { spawn } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../../bin/hence", import.meta.url));

/** Runs a command on the cluster in `dir`, and returns its output without the last newline. */
export async function runCommand(dir: string, args: readonly string[], input = ""): Promise<string> {
  // The user's own settings must not send a test's calls to another cluster.
  const env = { ...process.env, HENCE_DIR: dir, HENCE_GATEWAY: undefined, HENCE_AUTHORITY: undefined };
  const child = spawn(LAUNCHER, args, { env });
  // A command may end without reading its input.
  child.stdin.on("error", () => {}).end(input);
  const [output, errors, [status, signal]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "close")]);
  if (status !== 0) throw new Error(`hence ${args[0]} failed (${signal ?? `status ${status}`}): ${errors.trim()}`);
  return output.replace(/\n$/, "");
}
