// The Helm chart, against Kubernetes' own API server. No pod is run. `scripts/test-chart` installs what it needs.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const CHART = fileURLToPath(new URL("../chart", import.meta.url));
const [ETCD, PEERS, API_PORT] = ["http://127.0.0.1:28000", "http://127.0.0.1:28001", 28002];
const folder = mkdtempSync(join(tmpdir(), "hence-chart-"));
const env = { PATH: process.env.PATH, HOME: folder, KUBECONFIG: join(folder, "kubeconfig") };
const servers = [];

const start = (program, ...words) => servers.push(spawn(program, words, { env, cwd: folder, stdio: "ignore" }));
const run = (program, ...words) => execFileSync(program, words, { env, encoding: "utf8", stdio: "pipe" }).trim();

before(async () => {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  writeFileSync(join(folder, "accounts.key"), privateKey.export({ type: "pkcs1", format: "pem" }));
  writeFileSync(join(folder, "tokens.csv"), "operator,operator,1,system:masters\n");
  const config = {
    "current-context": "it",
    clusters: [{ name: "it", cluster: { server: `https://127.0.0.1:${API_PORT}`, "insecure-skip-tls-verify": true } }],
    users: [{ name: "it", user: { token: "operator" } }],
    contexts: [{ name: "it", context: { cluster: "it", user: "it" } }],
  };
  writeFileSync(env.KUBECONFIG, JSON.stringify(config), { mode: 0o600 });
  start("etcd", "--listen-client-urls", ETCD, "--advertise-client-urls", ETCD, "--listen-peer-urls", PEERS);
  start(
    "kube-apiserver",
    `--etcd-servers=${ETCD}`,
    `--secure-port=${API_PORT}`,
    "--bind-address=127.0.0.1",
    "--advertise-address=192.0.2.1",
    "--endpoint-reconciler-type=none",
    "--cert-dir=certificates",
    "--token-auth-file=tokens.csv",
    "--service-cluster-ip-range=10.96.0.0/24",
    "--service-account-issuer=it",
    "--service-account-key-file=accounts.key",
    "--service-account-signing-key-file=accounts.key",
    "--disable-admission-plugins=ServiceAccount",
  );
  for (let tries = 120; ; await sleep(1000)) {
    try {
      return run("kubectl", "get", "namespace", "default");
    } catch (error) {
      if (--tries === 0) throw error;
    }
  }
});

after(() => {
  for (const server of servers) server.kill("SIGKILL");
  rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
});

const install = (name, values, ...more) =>
  run("helm", "install", name, CHART, "--set", `image=hence:0.1.0,serving.plainHttp=true,${values}`, ...more);
const upgrade = (name, values) => run("helm", "upgrade", name, CHART, "--reuse-values", "--set", values);
const deployment = (name) => JSON.parse(run("kubectl", "get", "deployment", `${name}-serving-a`, "-o", "json"));
const pods = (name) => deployment(name).spec.replicas;
/** As the autoscaler does. */
const scale = (name, count) => run("kubectl", "scale", "deployment", `${name}-serving-a`, `--replicas=${count}`);

for (const [name, ...how] of [["server-side"], ["client-side", "--server-side=false"]]) {
  test(`no upgrade stops serving pods once autoscaling is turned on (${name})`, () => {
    install(name, "serving.min=20", ...how);
    upgrade(name, "serving.max=40");
    assert.equal(pods(name), 20);
    upgrade(name, "image=hence:0.2.0");
    assert.equal(pods(name), 20);
    scale(name, 33);
    upgrade(name, "image=hence:0.3.0");
    assert.equal(pods(name), 33);
  });
}

test("the number of pods is the autoscaler's alone if it was on from the start", () => {
  install("always", "serving.min=20,serving.max=40");
  scale("always", 33);
  upgrade("always", "image=hence:0.2.0");
  assert.equal(pods("always"), 33);
  run("helm", "rollback", "always");
  assert.equal(pods("always"), 33);
});

test("a zone may be in upper case, and a serving pod is told its machine", () => {
  install("upper", "zones[0].name=A,zones[0].control=1,zones[0].storage=1");
  const { nodeSelector, containers } = deployment("upper").spec.template.spec;
  assert.deepEqual(Object.values(nodeSelector), ["A"]);
  assert.ok(containers[0].args.includes("--machine=$(MACHINE)"));
});
