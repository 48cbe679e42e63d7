"""Stands in for every node's kubelet, and for the cluster's DNS.

It runs each scheduled pod's own command, probes and stop hook, and reports to the API server. A pod
gets a new address each time, and a container that ends is started again at once.
"""

import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import closing
from datetime import UTC, datetime
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from control_plane import ControlPlane, Object
from sandbox import Sandbox, make_bridge

STEP = 0.2


class Pod:
    """One life of a pod. `exits` has the status of each container that ended by itself."""

    def __init__(self, kubelet: "Kubelet", pod: Object, number: int) -> None:
        self.kubelet, self.spec, self.metadata = kubelet, pod["spec"], pod["metadata"]
        self.name: str = self.metadata["name"]
        self.path = f"/api/v1/namespaces/{self.metadata['namespace']}/pods/{self.name}"
        self.sandbox = Sandbox(kubelet.api, kubelet.folder, pod, number)
        self.sandbox.publish(kubelet.names)
        self.deleted, self.is_gone = threading.Event(), False
        self.process: subprocess.Popen[str] | None = None
        self.exits: list[int] = []
        self.is_ready = False
        self.failed_liveness = 0

    def live(self) -> None:
        """Run it until it has finished or is deleted, and then remove it."""
        with self.sandbox.launcher:
            self._report("Pending")
            while not self.deleted.is_set() and not self._is_finished():
                if self.name not in self.kubelet.held_down:
                    self._run_container()
                time.sleep(STEP)
        self._report("Failed" if self._is_finished() and self.exits[-1] else "Succeeded")
        self.deleted.wait()
        only_this = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.metadata["uid"]}}
        self.is_gone = True
        self.kubelet.api.call("DELETE", self.path, only_this, or_conflict=True)

    def _is_finished(self) -> bool:
        policy = self.spec["restartPolicy"]
        if not self.exits or policy == "Always":
            return False
        return policy == "Never" or self.exits[-1] == 0

    def _run_container(self) -> None:
        self.process = process = self.sandbox.start()
        self._report("Running")
        container = self.sandbox.container
        due = {kind: 0.0 for kind in ("readinessProbe", "livenessProbe") if kind in container}
        while process.poll() is None and not self.deleted.wait(STEP):
            for kind in [kind for kind, at in due.items() if at <= time.monotonic()]:
                due[kind] = time.monotonic() + container[kind]["periodSeconds"]
                self._heed(kind, container[kind])
        if process.poll() is None:
            if hook := container.get("lifecycle", {}).get("preStop"):
                self.sandbox.start(hook["exec"]["command"]).wait()
            self.kubelet.note_the_ready()
            self.kubelet.note(self.name, is_up=False)
            process.terminate()
            assert process.wait() == 0 or not hook, f"{self.name} did not stop cleanly"
        else:
            self.kubelet.note(self.name, is_up=False)
            self.exits.append(process.returncode)
        self.is_ready = False
        self._report("Running")

    def passes(self, probe: Object) -> bool:
        """Make that probe now."""
        ports = {it["name"]: it["containerPort"] for it in self.sandbox.container["ports"]}
        port, timeout = ports[probe["httpGet"]["port"]], probe["timeoutSeconds"]
        try:
            with closing(HTTPConnection(self.sandbox.ip, port, timeout=timeout)) as connection:
                connection.request("GET", probe["httpGet"]["path"])
                return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False

    def _heed(self, kind: str, probe: Object) -> None:
        passed = self.passes(probe)
        if kind == "livenessProbe":
            self.failed_liveness = 0 if passed else self.failed_liveness + 1
            assert self.failed_liveness < probe["failureThreshold"], f"{self.name} is not live"
        elif passed != self.is_ready:
            self.is_ready = passed
            if passed:
                self.kubelet.note(self.name, is_up=True)
            self._report("Running")

    def _report(self, phase: str) -> None:
        now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        ready = {"type": "Ready", "status": str(self.is_ready), "lastTransitionTime": now}
        status = {"phase": phase, "podIP": self.sandbox.ip, "conditions": [ready]}
        self.kubelet.api.call("PATCH", f"{self.path}/status", {"status": status})


class Kubelet:
    """`changes` has, in order, each pod that became ready and each whose container was stopped."""

    def __init__(self, api: ControlPlane, folder: Path) -> None:
        self.api, self.folder = api, folder
        self.pods: dict[str, Pod] = {}
        self.changes: list[tuple[str, bool]] = []
        self.held_down: set[str] = set()
        self.failures: list[str] = []
        self.stopped = threading.Event()
        self.names = ""
        make_bridge()
        self.thread = self._spawn(self._follow)

    def note(self, name: str, *, is_up: bool) -> None:
        """Add to `changes`."""
        self.changes.append((name, is_up))

    def note_the_ready(self) -> None:
        """Ask the pods that are not known to be ready, since a drain need not wait for a probe."""
        for pod in self.current(""):
            probe = pod.sandbox.container.get("readinessProbe")
            if probe and not pod.is_ready and not pod.deleted.is_set() and pod.passes(probe):
                self.note(pod.name, is_up=True)

    def current(self, prefix: str) -> list[Pod]:
        """Give the pods whose names start so, but for those that have been removed."""
        pods = list(self.pods.values())
        return [it for it in pods if it.name.startswith(prefix) and not it.is_gone]

    def close(self) -> None:
        """Kill every pod."""
        self.stopped.set()
        self.thread.join()
        for pod in self.current(""):
            self.held_down.add(pod.name)
            pod.sandbox.launcher.close()

    def _spawn(self, work: Callable[[], None]) -> threading.Thread:
        def run() -> None:
            try:
                work()
            except Exception:
                self.failures.append(traceback.format_exc())

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def _follow(self) -> None:
        while not self.stopped.wait(STEP):
            listed = {it["metadata"]["uid"]: it for it in self.api.items("/api/v1/pods")}
            for uid, pod in listed.items():
                if uid not in self.pods and "nodeName" in pod["spec"]:
                    self.pods[uid] = Pod(self, pod, len(self.pods))
                    self._spawn(self.pods[uid].live)
            for uid, known in self.pods.items():
                if uid not in listed or "deletionTimestamp" in listed[uid]["metadata"]:
                    known.deleted.set()
            self._publish_names()

    def _publish_names(self) -> None:
        lines = ["127.0.0.1 localhost\n"]
        for part in self.api.items("/apis/discovery.k8s.io/v1/endpointslices"):
            metadata = part["metadata"]
            domain = f"{metadata['labels']['kubernetes.io/service-name']}.{metadata['namespace']}"
            for end in part["endpoints"] or []:
                if "hostname" in end and end["conditions"]["ready"]:
                    names = (
                        f"{it}.svc.cluster.local" for it in (f"{end['hostname']}.{domain}", domain)
                    )
                    lines += (f"{end['addresses'][0]} {name}\n" for name in names)
        self.names = "".join(lines)
        for pod in self.current(""):
            pod.sandbox.publish(self.names)
