"""Kubernetes' own etcd, API server, controllers and scheduler, on the loopback address."""

import json
import secrets
import ssl
import subprocess
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from harness.launch import Launcher, poll, system

Object = dict[str, Any]
PORT = 6443


class ControlPlane:
    """It has no controller of nodes' lives, so a node stays ready without heartbeats."""

    def __init__(self, folder: Path, launcher: Launcher) -> None:
        self.folder, self.launcher, self.token = folder, launcher, secrets.token_hex()
        self.kubeconfig, self.authority = folder / "kubeconfig", folder / "apiserver.crt"
        key, tokens = folder / "accounts.key", folder / "tokens.csv"
        system("openssl", "genrsa", "-out", key, 2048)
        tokens.write_text(f"{self.token},tester,1,system:masters\n")
        server = {"server": f"https://127.0.0.1:{PORT}", "certificate-authority": "apiserver.crt"}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "it", "cluster": server}],
            "users": [{"name": "it", "user": {"token": self.token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        }
        self.kubeconfig.write_text(json.dumps(config))
        self._start("etcd", f"--data-dir={folder / 'etcd'}", "--unsafe-no-fsync")
        self._start(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            *("--bind-address=127.0.0.1", f"--secure-port={PORT}", f"--cert-dir={folder}"),
            *("--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none"),
            *(f"--token-auth-file={tokens}", "--authorization-mode=RBAC"),
            *(f"--service-account-{flag}-file={key}" for flag in ("key", "signing-key")),
            *("--service-account-issuer=test", "--service-cluster-ip-range=127.96.0.0/16"),
            # It copies a node's zone to its pods, as every release from 1.35 on does by default.
            "--feature-gates=PodTopologyLabelsAdmission=true",
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        assert poll(300, self._is_ready, 0.5), "the API server did not start"
        shared = (f"--kubeconfig={self.kubeconfig}", "--leader-elect=false", "--secure-port=0")
        self._start("kube-controller-manager", *shared, "--controllers=*,-nodelifecycle")
        self._start("kube-scheduler", *shared)

    def _start(self, program: str, *flags: str) -> None:
        with (self.folder / f"{program}.log").open("w") as log:
            self.launcher.start([program, *flags], stdout=log, stderr=subprocess.STDOUT)

    def _is_ready(self) -> bool:
        try:
            return self._exchange("GET", "/api/v1/namespaces/default", None)[0] == 200
        except OSError:
            return False

    def _exchange(self, method: str, path: str, body: Object | None) -> tuple[int, bytes]:
        kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": kind}
        context = ssl.create_default_context(cafile=self.authority)
        connection = HTTPSConnection("127.0.0.1", PORT, context=context, timeout=120)
        try:
            connection.request(method, path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def call(
        self, method: str, path: str, body: Object | None = None, *, or_conflict: bool = False
    ) -> Object:
        """Give the answer, which is empty if there is no such object any more."""
        status, text = self._exchange(method, path, body)
        assert status < 300 or status == 404 or (status == 409 and or_conflict), (
            f"{method} {path}: {status} {text!r}"
        )
        answer: Object = json.loads(text) if status < 300 else {}
        return answer

    def create(self, path: str, name: str, labels: Object | None = None, **fields: object) -> None:
        """Create an object."""
        made = self.call("POST", path, {"metadata": {"name": name, "labels": labels}, **fields})
        assert made, f"there is no {path}"

    def items(self, path: str) -> list[Object]:
        """List objects."""
        items: list[Object] = self.call("GET", path)["items"]
        return items
