#!/usr/bin/env node
// The chart runs 20 serving pods in each zone. The operator sets `serving.max`, as docs/operate/kubernetes.md says under "Following the
// load", and runs `helm upgrade`. Kubernetes at once stops 19 of the 20 in every zone, though `serving.min` is still 20. One pod a zone
// takes the whole load until the autoscaler has made new ones, whose caches are empty.
//
// Right: no zone falls below `serving.min`, as `helm upgrade` "replaces 2% of the serving pods a minute".
// Cause: deploy/chart/templates/serving.yaml leaves out `replicas` if there is a `max`. An upgrade that removes that field sets it back
// to Kubernetes' default, which is 1. The manual does not warn of it.
// CONTROL=1 has the `max` from the start, and raises it.
// It needs helm, kubectl, etcd, kube-apiserver and kube-controller-manager on the PATH. No pod is run.
import { execFileSync } from "node:child_process";
import crypto from "node:crypto";
import path from "node:path";
import { CONTROL, PORT, ROOT, background, end, sleep, within, write } from "./lib/local.mjs";

const [etcd, peer, api] = [`http://127.0.0.1:${PORT}`, `http://127.0.0.1:${PORT + 1}`, PORT + 2];
const key = write("accounts.key", crypto.generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ type: "pkcs1", format: "pem" }));
const config = write("kubeconfig", JSON.stringify({
  apiVersion: "v1", kind: "Config", "current-context": "it",
  clusters: [{ name: "it", cluster: { server: `https://127.0.0.1:${api}`, "insecure-skip-tls-verify": true } }],
  users: [{ name: "it", user: { token: "operator" } }],
  contexts: [{ name: "it", context: { cluster: "it", user: "it" } }],
}));
const env = { PATH: process.env.PATH, HOME: ROOT, KUBECONFIG: config };
const run = (program, ...args) => execFileSync(program, args, { env, encoding: "utf8", stdio: "pipe" }).trim();
const tried = (work) => { try { return work(); } catch {} };
run("sh", "-c", "for it in helm kubectl etcd kube-apiserver kube-controller-manager; do command -v $it || { echo no $it >&2; exit 1; }; done");

background("etcd", ["--data-dir", path.join(ROOT, "etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd, "--listen-peer-urls", peer]);
background("kube-apiserver", [
  `--etcd-servers=${etcd}`, "--bind-address=127.0.0.1", "--advertise-address=192.0.2.1", `--secure-port=${api}`, `--cert-dir=${ROOT}/certificates`,
  `--token-auth-file=${write("tokens.csv", "operator,operator,1,system:masters\n")}`, "--service-cluster-ip-range=10.96.0.0/24", "--endpoint-reconciler-type=none",
  "--service-account-issuer=it", `--service-account-key-file=${key}`, `--service-account-signing-key-file=${key}`, "--disable-admission-plugins=ServiceAccount",
], { env });
if (!(await within(60_000, () => tried(() => run("kubectl", "get", "namespace", "default"))))) throw new Error("the API server does not serve");
background("kube-controller-manager", [`--kubeconfig=${config}`, "--leader-elect=false", "--secure-port=0", "--controllers=deployment,replicaset,horizontalpodautoscaling"], { env });

const pods = () => run("kubectl", "get", "pods", "-l", "app.kubernetes.io/component=serving", "-o", "name").split("\n").filter(Boolean);
run("helm", "install", "hence", "deploy/chart", "--set", `image=hence:0.1.0,serving.plainHttp=true,serving.min=20${CONTROL ? ",serving.max=30" : ""}`);
if (!(await within(60_000, () => pods().length === 60))) throw new Error(`there are ${pods().length} serving pods, and not 60`);
const before = new Set(pods());

run("helm", "upgrade", "hence", "deploy/chart", "--reuse-values", "--set", "serving.max=40");
let fewest = 60;
for (const until = Date.now() + 25_000; Date.now() < until; await sleep(300)) fewest = Math.min(fewest, pods().length);
const kept = pods().filter((name) => before.has(name)).length;
end(kept < 57 ? 1 : 0, `of 60 serving pods, ${kept} were left 25 s after the upgrade, and their number fell to ${fewest} and was then ${pods().length}`);
