"""A cluster in which each node is a `hence join` in a network namespace of its own. The case's own namespace is the router, and holds the clients."""

import atexit
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

HENCE = os.path.abspath(os.environ.get("HENCE", "target/release/hence"))
CONTROL = os.environ.get("CONTROL") == "1"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
BEGAN = time.time()


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def log(*words):
    print(f"{time.time() - BEGAN:6.1f} s", *words, flush=True)


def end(code, saw):
    print(saw, flush=True)
    sys.exit(code)


def sh(command, text=None):
    return subprocess.run(command, shell=True, check=True, input=text, text=True, capture_output=True).stdout


def crashed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print("could not set up:", error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = crashed
if len(os.listdir("/proc/sys/net/ipv4/conf")) > 3 or os.getpid() > 50:
    end(2, "Run this through scripts/open-bugs, which gives it namespaces of its own.")


class Fleet:
    """A host's address is 10.ZONE.KIND.NUMBER, with zones 1 to 3. The kinds are controllers (0), storage (1), serving (2) and relays (3)."""

    def __init__(self, controllers=3, storage=3, relays=0, ledgers=1, settings=(), store_mb=1024):
        self.folder = tempfile.mkdtemp(prefix="hosts-")
        self.env = {
            **os.environ,
            "HENCE_DIR": self.folder + "/cluster",
            "HENCE_NO_PINNING": "1",
            "HENCE_PLAIN_HTTP": "true",
        }
        self.nodes, self.spaces, self.others, self.serving = {}, {}, [], []
        atexit.register(self.end)
        sh("ip addr add 10.0.0.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.controllers, self.storage, self.relays = (
            [self.host(kind, i) for i in range(n)] for kind, n in ((0, controllers), (1, storage), (3, relays))
        )
        self.must(
            "init",
            "--ledgers",
            ledgers,
            "--registry",
            "etcds://" + ",".join(a + ":2379" for a in self.controllers),
            *settings,
        )
        self.others += [
            self.spawn(a, "etcd-" + a, "etcd", "--address", a + ":2379", "--data", f"{self.folder}/etcd-{a}")
            for a in self.controllers
        ]
        for a in self.controllers:
            self.join(a, "controller")
        for a in self.storage:
            self.join(a, "ledger,store" if relays else "storage", store_mb)
        for a in self.relays:
            self.join(a, "relay", 1024)
        if (
            self.until(
                lambda s: (
                    sum("store" in n["roles"] and n["up"] for n in s["nodes"]) == storage
                    and not self.hence("found").returncode
                ),
                60,
            )
            is None
        ):
            end(2, "The cluster was not founded.")
        if self.until(lambda s: sum(bool(n.get("ranges")) for n in s["nodes"]) == storage, 90) is None:
            end(2, "The stores got no ranges.")

    def host(self, kind, number):
        address = f"10.{number % 3 + 1}.{kind}.{number // 3 + 1}"
        space = self.spaces[address] = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 1e6"], stdout=subprocess.PIPE, process_group=0
        )
        space.stdout.readline()
        link = self.link(address)
        sh(
            "ip -batch -",
            f"link add {link} type veth peer name eth0 netns {space.pid}\nlink set {link} up\nroute add {address}/32 dev {link} src 10.0.0.1\n",
        )
        sh(
            f"nsenter -t {space.pid} -n ip -batch -",
            f"link set lo up\nlink set eth0 up\naddr add {address}/32 dev eth0\nroute add default via 10.0.0.1 dev eth0 onlink\n",
        )
        return address

    @staticmethod
    def link(address):
        return "v" + address[3:].replace(".", "_")

    @staticmethod
    def zone(address):
        return int(address.split(".")[1])

    def spawn(self, address, name, *args):
        with open(f"{self.folder}/{name}.log", "a") as out:
            return subprocess.Popen(
                ["nsenter", "-t", str(self.spaces[address].pid), "-n", HENCE, *map(str, args)],
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                process_group=0,
            )

    def join(self, address, roles, memory=512, more=()):
        self.nodes[address] = self.spawn(
            address,
            address,
            "join",
            "--name",
            address,
            "--address",
            address,
            "--zone",
            " abc"[self.zone(address)],
            "--roles",
            roles,
            "--data",
            f"{self.folder}/{address}",
            "--cores",
            1,
            "--memory-mb",
            memory,
            "--thread-per-role",
            str("stor" in roles).lower(),
            *more,
        )

    def grow(self, count, memory=512):
        for number in range(len(self.serving), count):
            self.serving.append(self.host(2, number))
            self.join(self.serving[-1], "gateway,executor", memory)
        if self.until(lambda _: all(self.health(a) == "ok" for a in self.serving), 90) is None:
            end(2, "The serving nodes did not join.")

    def cut(self, zone, clients_too=True):
        """Drops all packets between a zone and the rest, as every host's firewall would."""
        spare = "" if clients_too else "#"
        sh(
            "nft -f -",
            f"""table ip cut {{
          set hosts {{ type ipv4_addr; elements = {{ {", ".join(self.spaces)} }} }}
          chain apart {{ ip saddr @hosts drop; ip daddr @hosts drop; }}
          chain cross {{ ip saddr 10.{zone}.0.0/16 ip daddr != 10.{zone}.0.0/16 jump apart; ip daddr 10.{zone}.0.0/16 ip saddr != 10.{zone}.0.0/16 jump apart; }}
          chain forward {{ type filter hook forward priority 0; jump cross; }}
          {spare} chain input {{ type filter hook input priority 0; jump cross; }}
        }}""",
        )

    def heal(self, hosts=None):
        sh(
            "nft delete table ip cut"
            if hosts is None
            else f"nft delete element ip cut hosts '{{ {', '.join(hosts)} }}'"
        )

    def signal(self, address, how):
        os.killpg(self.nodes[address].pid, how)

    def hence(self, *args, timeout=200):
        return subprocess.run(
            [HENCE, *map(str, args)], env=self.env, capture_output=True, text=True, timeout=timeout, check=False
        )

    def must(self, *args):
        if (done := self.hence(*args)).returncode:
            end(2, f"hence {args[0]}: {done.stderr[-300:]}")
        return done.stdout.strip()

    def status(self):
        try:
            return json.loads(self.hence("status", "--json").stdout)
        except ValueError:
            return {"nodes": []}

    def until(self, holds, seconds):
        began = time.time()
        while time.time() < began + seconds:
            if holds(self.status()):
                return time.time() - began
            time.sleep(0.5)

    def deploy(self, folder="examples/murmurline", name=None):
        self.app = name or os.path.basename(folder)
        self.must("deploy", folder)
        self.key = self.must("key", self.app)

    def deploy_source(self, name, source):
        os.makedirs(folder := f"{self.folder}/apps/{name}", exist_ok=True)
        with open(folder + "/index.ts", "w") as file:
            file.write(source)
        self.deploy(folder)
        return self.key

    def bench(self, verb, *args, gateways=None):
        urls = ",".join(f"http://{a}:7700" for a in gateways or self.serving)
        process = subprocess.Popen(
            [HENCE, "bench", verb, "--url", urls, "--key", self.key, *map(str, args)],
            env=self.env,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            process_group=0,
        )
        self.others.append(process)
        return process

    @staticmethod
    def health(address, timeout=0.5):
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{address}:7700/health", timeout=timeout
            )
            return "ok"
        except urllib.error.HTTPError as error:
            return json.load(error).get("code", "?")
        except OSError:
            return "silent"

    @staticmethod
    def metrics(address):
        try:
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{address}:7707/metrics", timeout=1)
                .read()
                .decode()
            )
        except OSError:
            return {}
        return {
            k: float(v)
            for k, v in re.findall(r"^(?:hence_)?(\S+) (\S+)$", text, re.MULTILINE)
            if "_bucket" not in k and k[0] != "#"
        }

    def end(self):
        everyone = [*self.nodes.values(), *self.others, *self.spaces.values()]
        for process in everyone:
            if process.poll() is None:
                try:
                    os.killpg(process.pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
        for process in everyone:
            process.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            subprocess.run(f"rm -rf {keep}; mkdir -p {keep}; cp *.log {keep}", shell=True, cwd=self.folder, check=False)
        shutil.rmtree(self.folder, ignore_errors=True)
