"""Takes the Helm chart through an install, a growth, a rollback, a retirement and a roll.

Kubernetes' own control plane decides, and `kubelet.py` runs the pods as processes. A caller commits
through the gateways meanwhile. It needs root, `helm`, `etcd` and the `kube-*` programs, and
`SHARDROOT` names the binary. A failed run keeps its logs.
"""

import base64
import json
import os
import shutil
import socket
import ssl
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import count
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

from control_plane import ControlPlane, Object
from kubelet import Kubelet, Pod

from harness.launch import Launcher, call, poll, system

CHART = Path(__file__).resolve().parents[2] / "deploy/chart"
ZONES, ZONE = ("east", "west", "north"), "topology.kubernetes.io/zone"
WITHIN = "namespaces/chat"
GATEWAY = "prod-gateway.chat.svc"
TLS = ["--tls-ca=/tls/ca.pem", "--tls-cert=/tls/cert.pem", "--tls-key=/tls/key.pem"]
GROUPS = [f"g{n}" for n in range(8)]
VALUES = {
    "image": "first",
    "zones": ZONES,
    "tlsSecret": "tls",
    "shards": 16,
    "node": {"memory": "64MiB", "args": ["--history=2s", "--backup-every=20s"]},
    "gateway": {"replicas": 2},
    "backup": {"to": "/backups", "claim": "backups", "keySecret": "key"},
    "monitoring": {"enabled": True},
    # The test's folder may be in memory.
    "env": [{"name": "SHARDROOT_ACCEPT_POWER_LOSS", "value": "1"}],
}


class Trial:
    """A cluster of three machines in three zones, and what its operator does."""

    def __init__(self, folder: Path, launcher: Launcher) -> None:
        self.folder, self.certs = folder, folder / "certs"
        for image in ("first", "second"):
            (folder / "images" / image).mkdir(parents=True)
            shutil.copy(os.environ["SHARDROOT"], folder / "images" / image / "shardroot")
        self.api = ControlPlane(folder, launcher)
        self.kubelet = Kubelet(self.api, folder)
        launcher.callback(self.kubelet.close)
        # A node refuses to start backups on its own file system.
        system("mount", "--mkdir", "--types", "tmpfs", "backups", folder / "volumes/backups")
        launcher.callback(system, "umount", folder / "volumes/backups")
        self._add_machines()
        self._prepare_namespace()
        (folder / "values.json").write_text(json.dumps(VALUES))

    def _add_machines(self) -> None:
        self.api.create(
            "/apis/storage.k8s.io/v1/storageclasses",
            "local",
            provisioner="kubernetes.io/no-provisioner",
            volumeBindingMode="WaitForFirstConsumer",
        )
        marked = {"annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        self.api.call("PATCH", "/apis/storage.k8s.io/v1/storageclasses/local", {"metadata": marked})
        room = {"cpu": 64, "memory": "256Gi", "pods": 110}
        for zone in ZONES:
            self.api.create("/api/v1/nodes", zone, {ZONE: zone}, status={"allocatable": room})
            for n in range(10):
                self._add_volume(f"{zone}-{n}", [zone], "local", "ReadWriteOnce")
        self._add_volume("backups", list(ZONES), "shared", "ReadWriteMany")

    def _add_volume(self, name: str, zones: list[str], kind: str, mode: str) -> None:
        term = {"matchExpressions": [{"key": ZONE, "operator": "In", "values": zones}]}
        spec = {
            "capacity": {"storage": "100Gi"},
            "accessModes": [mode],
            "storageClassName": kind,
            "local": {"path": str(self.folder / "volumes" / name)},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
        }
        self.api.create("/api/v1/persistentvolumes", name, spec=spec)

    def _prepare_namespace(self) -> None:
        strict = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.api.create("/api/v1/namespaces", "chat", strict)
        certs = [os.environ["SHARDROOT"], "certs", "--dir", self.certs]
        hosts = ",".join(f"*.{name}-peers.chat.svc.cluster.local" for name in ("prod", "trial"))
        system(*certs, "--hosts", hosts)
        system(*certs, "--gateway", GATEWAY)
        files = {it.name: it.read_bytes() for it in self.certs.iterdir() if it.name != "ca.key"}
        for name, data in (("tls", files), ("key", {"backup.key": os.urandom(32).hex().encode()})):
            encoded = {key: base64.b64encode(value).decode() for key, value in data.items()}
            self.api.create(f"/api/v1/{WITHIN}/secrets", name, data=encoded)
        claim = {
            "accessModes": ["ReadWriteMany"],
            "storageClassName": "shared",
            "resources": {"requests": {"storage": "1Gi"}},
        }
        self.api.create(f"/api/v1/{WITHIN}/persistentvolumeclaims", "backups", spec=claim)
        # In place of the Prometheus Operator's own definitions, these take any fields.
        schema = {"type": "object", "x-kubernetes-preserve-unknown-fields": True}
        version = {"name": "v1", "served": True, "storage": True}
        for kind in ("PodMonitor", "PrometheusRule"):
            plural, group = f"{kind.lower()}s", "monitoring.coreos.com"
            spec = {
                "group": group,
                "scope": "Namespaced",
                "names": {"kind": kind, "plural": plural},
                "versions": [version | {"schema": {"openAPIV3Schema": schema}}],
            }
            definitions = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions"
            self.api.create(definitions, f"{plural}.{group}", spec=spec)
            self.until(plural, lambda: self.api.call("GET", f"/apis/{group}/v1/{plural}"))  # noqa: B023

    def until(self, what: str, look: Callable[[], object]) -> None:
        """Wait for something, unless the kubelet has failed."""
        found = poll(180, lambda: self.kubelet.failures or look(), 0.5)
        assert not self.kubelet.failures, self.kubelet.failures[0]
        assert found, f"it waited in vain for {what}"
        print(time.strftime("%X"), what, flush=True)

    def helm(self, *args: object) -> list[object]:
        """Give a command of Helm."""
        home = [f"HELM_{kind}_HOME={self.folder / 'helm'}" for kind in ("CACHE", "CONFIG", "DATA")]
        return ["env", *home, "helm", f"--kubeconfig={self.api.kubeconfig}", "-n", "chat", *args]

    def apply(self, verb: str, name: str, changed: str) -> list[object]:
        """Give the command that installs or upgrades a release."""
        return self.helm(verb, name, CHART, "-f", self.folder / "values.json", "--set", changed)

    def pod(self, name: str) -> Pod:
        """Give the pod that now has that name."""
        [pod] = (it for it in self.kubelet.current(name) if it.name == name)
        return pod

    def shardroot(self, *args: object, release: str = "prod") -> list[Object]:
        """Run a command in a pod of the catalogue, and give its results if it succeeds."""
        sandbox = self.pod(f"{release}-catalogue-0").sandbox
        addr = f"--addr={sandbox.env['NODE_HOST']}:7400"
        done = call(sandbox.argv(["shardroot", *map(str, args), addr, *TLS]))
        with (self.folder / "commands.log").open("a") as log:
            print(args, done.stdout, done.stderr, file=log)
        return [] if done.returncode else [json.loads(it) for it in done.stdout.splitlines()]

    def restore(self, pod: str) -> bool:
        """Say whether the backups of partition 0, as that pod sees them, are whole and restore."""
        source = ["--from=/backups/partition-0", "--backup-key=/keys/backup.key"]
        commands = [["backup", "check"], ["restore", f"--dir=/backups/drill-{time.time_ns()}"]]
        for command in commands:
            done = call(self.pod(pod).sandbox.argv(["shardroot", *command, *source]))
            with (self.folder / "commands.log").open("a") as log:
                print(command, done.stdout, done.stderr, file=log)
            if done.returncode:
                return False
        return True

    def await_pool(self, revision: int, release: str = "prod") -> dict[object, list[str]]:
        """Wait until that revision's pool is sound, and give each partition's pods."""
        job = f"/apis/batch/v1/{WITHIN}/jobs/{release}-grow-{revision}"
        self.until(
            f"{release} has grown", lambda: self.api.call("GET", job)["status"].get("succeeded")
        )
        self.until(
            "it is sound", lambda: self.shardroot("cluster", "status", "--check", release=release)
        )
        [grower] = self.kubelet.current(f"{release}-grow-{revision}")
        lines = (grower.sandbox.home / "log").read_text().splitlines()
        placed = [json.loads(line) for line in lines if line.startswith('{"partition"')]
        partitions = {}
        for line in placed:
            pods = {self.pod(node["addr"].split(".")[0]): node["zone"] for node in line["nodes"]}
            partitions[line["partition"]] = [pod.name for pod in pods]
            if release == "prod":
                assert {pod.spec["nodeName"] for pod in pods} == set(ZONES), line
                assert all(pod.spec["nodeName"] == zone for pod, zone in pods.items()), line
        return partitions


class Caller(threading.Thread):
    """Counts in each group through any gateway that is ready, and retries under the same key."""

    def __init__(self, trial: Trial) -> None:
        super().__init__(daemon=True)
        self.trial, self.stopped, self.saved = trial, threading.Event(), dict.fromkeys(GROUPS, 0)
        self.context = ssl.create_default_context(cafile=trial.certs / "ca.pem")
        self.context.load_cert_chain(trial.certs / "write.pem", trial.certs / "write.key")

    def post(self, request: Object, key: str) -> Object:
        """Give the result, however many tries that takes."""
        headers = {"Content-Type": "application/json", "Idempotency-Key": key}
        while True:
            for pod in (it for it in self.trial.kubelet.current("prod-gateway") if it.is_ready):
                with suppress(OSError, HTTPException), closing(HTTPConnection(GATEWAY)) as line:
                    plain = socket.create_connection((pod.sandbox.ip, 7480), timeout=10)
                    line.sock = self.context.wrap_socket(plain, server_hostname=GATEWAY)
                    line.request("POST", "/v1/apply", json.dumps(request), headers)
                    result: Object = json.load(line.getresponse())
                    if result.get("error") not in ("unknown", "refused"):
                        return result
            time.sleep(0.2)

    def run(self) -> None:
        for n in count():
            group = GROUPS[n % len(GROUPS)]
            result = self.post(
                {"group": group, "ops": [{"op": "add", "key": "n", "by": 1}]}, str(n)
            )
            self.saved[group] += 1
            if "seq" not in result:
                self.trial.kubelet.failures.append(f"commit {n} ended as {result}")
            if self.stopped.wait(0.05):
                return

    def check(self) -> None:
        """Stop, and check that each commit has applied once."""
        self.stopped.set()
        self.trial.until("the caller has its last answer", lambda: not self.is_alive())
        for group, saved in self.saved.items():
            result = self.post({"group": group, "get": {"key": "n"}}, "read")
            assert saved > 0 and result.get("value") == str(saved), (group, saved, result)
        print(sum(self.saved.values()), "commits applied once")


def roll(trial: Trial, partitions: dict[object, list[str]]) -> None:
    """Roll to a new image while one copy is down, which must hold up its partition's others."""
    kubelet, start = trial.kubelet, len(trial.kubelet.changes)
    addresses = {pod.name: pod.sandbox.ip for pod in kubelet.current("prod-node")}
    # The set rolls from its highest number down.
    down, _, first = map(trial.pod, sorted(partitions[0], key=lambda it: int(it.split("-")[-1])))
    kubelet.held_down.add(down.name)
    assert down.process
    down.process.kill()
    system(*trial.apply("upgrade", "prod", "partitions=2,image=second"))
    log = first.sandbox.home / "log"
    trial.until(
        "a stop is put off", lambda: first.deleted.is_set() and "error: " in log.read_text()
    )
    assert (first.name, False) not in kubelet.changes[start:]
    kubelet.held_down.clear()

    def has_rolled() -> bool:
        pods = [it for it in kubelet.current("prod-") if "grow" not in it.name]
        is_new = [it.is_ready and it.sandbox.container["image"] == "second" for it in pods]
        return is_new == [True] * (9 + 3 + 2)

    trial.until("every pod has rolled", has_rolled)
    assert all(trial.pod(name).sandbox.ip != ip for name, ip in addresses.items())
    for number in (0, "catalogue"):
        stopped: set[str] = set()
        for name, is_up in kubelet.changes[start:]:
            if name in partitions[number]:
                stopped = stopped - {name} if is_up else stopped | {name}
                assert len(stopped) <= 1, f"{stopped} were down at once"
    crashed = [it.name for it in kubelet.pods.values() if it.exits and "-node-" in it.name]
    assert crashed == [down.name], crashed


def run(trial: Trial) -> None:
    """Do all of it."""
    system(*trial.apply("install", "prod", "partitions=1"), "--wait", "--timeout=10m")
    assert len(trial.await_pool(1)) == 2
    caller = Caller(trial)
    caller.start()
    [rule] = trial.api.items(f"/apis/monitoring.coreos.com/v1/{WITHIN}/prometheusrules")
    (trial.folder / "rules.json").write_text(json.dumps(rule["spec"]))
    alerts = (CHART / "alerts.yml").read_text().count("- alert:")
    assert f"{alerts} rules found" in system(
        "promtool", "check", "rules", trial.folder / "rules.json"
    )
    budget = f"/apis/policy/v1/{WITHIN}/poddisruptionbudgets/prod-node"
    allows_one = {"expectedPods": 6, "disruptionsAllowed": 1}.items()
    trial.until("one may go", lambda: allows_one <= trial.api.call("GET", budget)["status"].items())

    trial.until("no lingering", lambda: trial.shardroot("cluster", "auto", "--linger=0"))
    system(*trial.apply("upgrade", "prod", "partitions=2"))
    partitions = trial.await_pool(2)
    assert "--create" not in trial.kubelet.current("prod-grow-2")[0].sandbox.container["args"]
    assert len(partitions) == 3
    assert sorted(it["zone"] for it in trial.shardroot("cluster", "spare", "list")) == sorted(ZONES)
    assert "cannot fall" in call(trial.apply("upgrade", "prod", "partitions=1")).stderr
    assert call(trial.helm("rollback", "prod", 1)).returncode
    [hook] = (it for it in trial.kubelet.pods.values() if "-rollback-" in it.name)
    assert "cannot fall" in (hook.sandbox.home / "log").read_text()
    system(*trial.helm("rollback", "prod", 2))
    assert not any(trial.pod(name).deleted.is_set() for name in partitions[1])
    trial.until("a backup that restores", lambda: trial.restore(partitions[0][0]))

    trial.until("its retirement", lambda: trial.shardroot("cluster", "retire", "--partition=1"))
    logs = [trial.pod(name).sandbox.home / "log" for name in partitions[1]]
    trial.until("its nodes idle", lambda: all("stays idle" in it.read_text() for it in logs))
    roll(trial, partitions)
    assert trial.await_pool(5)[0] == partitions[0]
    caller.check()

    system(*trial.helm("uninstall", "prod"))
    small = "trial=true,zones=null,gateway.replicas=0,node.args=null,backup.to="
    # No machine has so many cores, and the upgrade that mends this must create the pool.
    system(*trial.apply("install", "trial", f"{small},node.resources.requests.cpu=200"))
    system(*trial.apply("upgrade", "trial", small))
    assert len(trial.await_pool(2, "trial")) == 2
    trial.until("the uninstalled pods have gone", lambda: not trial.kubelet.current("prod-"))
    system(*trial.apply("install", "prod", "partitions=2"))
    assert trial.await_pool(1)[0] == partitions[0]
    caller.check()


def main() -> None:
    """Run in namespaces of its own."""
    if sys.argv[1:] != ["--apart"]:
        apart = ["unshare", "--net", "--mount", "--propagation", "private"]
        os.execvp("unshare", [*apart, sys.executable, *sys.orig_argv[1:], "--apart"])
    system("ip", "link", "set", "lo", "up")
    folder = Path(tempfile.mkdtemp(prefix="kubernetes-"))
    print("Logs are in", folder, flush=True)
    with Launcher() as launcher:
        run(Trial(folder, launcher))
    shutil.rmtree(folder)


main()
