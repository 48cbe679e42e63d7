"""What a container runtime would give a pod: a network, a read-only root, volumes and a user."""

import base64
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from control_plane import ControlPlane, Object

from harness.launch import Launcher, system

BRIDGE, NETWORK = "pods", "198.18"


def make_bridge() -> None:
    """Make the network that all pods share. The caller has a network namespace of its own."""
    system("ip", "link", "add", BRIDGE, "address", "02:00:00:00:00:01", "type", "bridge")
    system("ip", "address", "add", f"{NETWORK}.0.1/16", "dev", BRIDGE)
    system("ip", "link", "set", BRIDGE, "up")


class Sandbox:
    """An image is a folder under `folder/images`, which stands for /usr/local/bin."""

    def __init__(self, api: ControlPlane, folder: Path, pod: Object, number: int) -> None:
        self.api, self.pod, self.launcher = api, pod, Launcher()
        [self.container] = pod["spec"]["containers"]
        self.ip = f"{NETWORK}.{1 + number // 250}.{1 + number % 250}"
        self.home = folder / "pods" / f"{pod['metadata']['name']}.{number}"
        self.root, self.user = self.home / "root", pod["spec"]["securityContext"]
        self.env = {"PATH": "/usr/local/bin:/usr/bin"}
        for entry in self.container.get("env", []):
            field = entry.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            self.env[entry["name"]] = self._field(field) if field else self._expand(entry["value"])

        image = folder / "images" / self.container["image"]
        binds = [(Path("/usr"), "/usr", True), (image, "/usr/local/bin", True)]
        (self.home / "etc").mkdir(parents=True)
        (self.home / "etc/nsswitch.conf").write_text("hosts: files\n")
        binds += [(self.home / "etc", "/etc", True)]
        for mount in self.container["volumeMounts"]:
            binds.append((self._volume(mount["name"]), mount["mountPath"], "readOnly" in mount))
        for target in ("/proc", "/dev", "/sys", *(target for _, target, _ in binds)):
            (self.root / target[1:]).mkdir(parents=True, exist_ok=True)
        for name in ("bin", "lib", "lib64"):
            (self.root / name).symlink_to(f"usr/{name}")
        assert self.container["securityContext"]["readOnlyRootFilesystem"]
        steps = [f"mount --bind -o ro {self.root} {self.root}"]
        steps += [f"mount --rbind /{name} {self.root}/{name}" for name in ("proc", "dev", "sys")]
        for source, target, is_read_only in binds:
            mode = "ro" if is_read_only else "rw"
            steps.append(f"mount --bind -o {mode} {source} {self.root}{target}")
        script = " && ".join([*steps, "echo made", "exec sleep infinity"])
        holder = ["unshare", "--net", "--mount", "--propagation", "private", "sh", "-c", script]
        self.holder = self.launcher.start(holder, stdout=subprocess.PIPE)
        assert self.holder.stdout and self.holder.stdout.readline(), "the mounts failed"

        link = f"pod{number}"
        system("ip", "link", "add", link, "type", "veth", "peer", "eth0", "netns", self.holder.pid)
        system("ip", "link", "set", link, "master", BRIDGE, "up")
        inside = f"address add {self.ip}/16 dev eth0\nlink set eth0 up\nlink set lo up\n"
        system("nsenter", "--net", "--target", self.holder.pid, "ip", "-batch", "-", input=inside)

    def publish(self, names: str) -> None:
        """Write the hosts file. It has the pod's own name, and `names` stand for DNS."""
        spec, space = self.pod["spec"], self.pod["metadata"]["namespace"]
        if "subdomain" in spec:
            own = f"{spec['hostname']}.{spec['subdomain']}.{space}.svc.cluster.local"
            names = f"{self.ip} {own}\n{names}"
        (self.home / "etc/next").write_text(names)
        (self.home / "etc/next").replace(self.home / "etc/hosts")

    def _field(self, path: str) -> str:
        metadata = self.pod["metadata"]
        label = re.fullmatch(r"metadata\.labels\['(.*)'\]", path)
        return str(metadata["labels"].get(label[1], "") if label else metadata[path.split(".")[1]])

    def _expand(self, text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda name: self.env.get(name[1], name[0]), text)

    def _volume(self, name: str) -> Path:
        [volume] = (it for it in self.pod["spec"]["volumes"] if it["name"] == name)
        within, place = f"/api/v1/namespaces/{self.pod['metadata']['namespace']}", self.home / name
        if claim := volume.get("persistentVolumeClaim"):
            bound = self.api.call("GET", f"{within}/persistentvolumeclaims/{claim['claimName']}")
            found = self.api.call("GET", f"/api/v1/persistentvolumes/{bound['spec']['volumeName']}")
            place = Path(found["spec"]["local"]["path"])
        place.mkdir(parents=True, exist_ok=True)
        os.chown(place, 0, self.user["fsGroup"])
        place.chmod(0o2770)
        if secret := volume.get("secret"):
            data = self.api.call("GET", f"{within}/secrets/{secret['secretName']}")["data"]
            for item in secret.get("items") or [{"key": key, "path": key} for key in data]:
                (place / item["path"]).write_bytes(base64.b64decode(data[item["key"]]))
                (place / item["path"]).chmod(secret["defaultMode"])
        return place

    def argv(self, command: Sequence[str]) -> list[str]:
        """Give what runs `command` as a process of the container."""
        user = f"--userspec={self.user['runAsUser']}:{self.user['runAsGroup']}"
        enter = ["nsenter", "--net", "--mount", f"--target={self.holder.pid}", "chroot", user]
        env = ["/usr/bin/env", "-i", *(f"{name}={value}" for name, value in self.env.items())]
        return [*enter, str(self.root), *env, *command]

    def start(self, command: Sequence[str] | None = None) -> "subprocess.Popen[str]":
        """Start the container's own command, or a hook. Both write to the pod's log."""
        own = [self._expand(it) for it in self.container["command"] + self.container["args"]]
        with (self.home / "log").open("a") as log:
            return self.launcher.start(self.argv(command or own), stdout=log, stderr=log)
