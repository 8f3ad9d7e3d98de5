// One local cluster for a file of tests. HENCE names the program (default: the debug build).
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const fromRoot = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
export const program = process.env.HENCE ?? fromRoot("target/debug/hence");
export const dir = mkdtempSync(join(tmpdir(), "hence-pages-"));
const run = (command, words) => execFileSync(command, words, { encoding: "utf8", stdio: "pipe" }).trim();
export const hence = (...words) => run(program, [...words, "--dir", dir]);

/** Files of tests run side by side, so each begins its search at other ports. */
export function startCluster(firstPort = 21000) {
  for (let port = firstPort; ; port += 200) {
    try {
      return hence("up", "--detach", "--port", port);
    } catch (error) {
      if (!error.message.includes("in use")) throw error;
    }
  }
}

export function removeCluster() {
  hence("down");
  rmSync(dir, { recursive: true });
}

export const launchBrowser = () => chromium.launch({ executablePath: process.env.CHROMIUM ?? run("sh", ["-c", "command -v chromium"]) });
