"""Who can read a group's values: in backups, after an erasure, and with another's certificate."""

import base64
import json
import secrets
import time

import chat
from replay import LAG

from harness import launch


def encoded(text):
    return base64.b64encode(text if isinstance(text, bytes) else text.encode()).decode()


class Secret:
    """A value that does not compress, so a search of the files finds a piece of it."""

    def __init__(self, pool):
        value = secrets.token_bytes(1 << 19)
        self.pool, self.piece = pool, value[300_000:][:32]
        put = {
            "group": chat.SECRET,
            "ops": [chat.op("put", "", key="k", value_base64=encoded(value))],
        }
        launch.system(*pool.command("apply", pool.addr()), input=json.dumps(put))

    def holders(self, *folders):
        return [path for it in folders for path in it.rglob("*") if self._is_in(path)]

    def _is_in(self, path):
        try:
            return self.piece in path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):
            return False

    def check_backups(self):
        pool, plain = self.pool, self.pool.home / "plain"
        number = pool.run("locate", f"--group={chat.SECRET}")[0]["partition"]
        time.sleep(LAG["fresh"])
        crew = pool.crews[number]
        launch.system(pool.binary, "backup", "--dir", crew[0].dir, "--to", plain, "--durable")
        pool.check("Backups: the search finds a value in a plain one", self.holders(plain))
        pool.check("Backups: an encrypted one hides it", not self.holders(pool.place))

    def check_erasure(self):
        pool, dirs = self.pool, [it.dir for it in self.pool.all()]
        pool.check("Erasure: the search finds the value before", len(self.holders(*dirs)) >= 3)
        pool.run("erase", f"--group={chat.SECRET}")
        purge = "compact", f"--group={chat.SECRET}", "--purge"
        is_done = launch.poll(90, lambda: pool.call(*purge).returncode == 0, 2)
        left = self.holders(*dirs)
        pool.check("Erasure: a purge leaves it in no file", is_done and not left, is_done, left)


def change_key(pool):
    """By the manual's steps, while backups go on. Gives a file with the old key."""
    old, new = pool.key.read_text().strip(), secrets.token_hex(32)
    pool.set_keys(new, old)
    launch.system(pool.binary, "backup", "rekey", "--from", pool.place, "--backup-key", pool.key)
    pool.set_keys(new)
    (path := pool.home / "old.key").write_text(old)
    return path


def check_keys(pool, old_key):
    dump = pool.binary, "dump", "--from", pool.place, f"--group={chat.SECRET}"
    for key in (pool.key, old_key, None):
        done = launch.call([*dump, *["--backup-key", key] * bool(key)])
        is_right = (done.returncode == 0) == ("value_base64" in done.stdout) == (key == pool.key)
        pool.check("Backups: only the current key reads", is_right, key, done.stderr)


def check_denials(pool):
    """The clients do not send what would be denied, so this asks each node in plain gRPC."""
    tls = ["-cacert", pool.certs / "ca.pem"]
    tls += ["-cert", pool.certs / "limited.pem", "-key", pool.certs / "limited.key"]
    for machine in (it for crew in pool.crews[:-1] for it in crew):
        for name in (chat.WRITABLE, chat.READABLE, chat.FOREIGN):
            group, own = ({"name": encoded(it), "lanes": [""]} for it in (name, chat.WRITABLE))
            # Its condition fails, so it changes nothing where it is allowed.
            sender = {"group": own, "conditions": [{"key": encoded("none"), "version": 1}]}
            letter = {"group": group, "ops": [{"delete": {"key": encoded("none")}}]}
            for method, body, is_granted in (
                (
                    "Get",
                    {"header": {"group": group}, "get": {"key": encoded("count")}},
                    name != chat.FOREIGN,
                ),
                ("Commit", {"commit": {"group": group}}, name == chat.WRITABLE),
                ("Commit", {"commit": sender | {"send": [letter]}}, name == chat.WRITABLE),
            ):
                target = machine.addr, f"shardroot.v1.Store/{method}"
                done = launch.call(["grpcurl", *tls, "-d", json.dumps(body), *target])
                is_right = ("PermissionDenied" in done.stderr) != is_granted
                pool.check(
                    "Certificates: each node enforces the grants", is_right, body, done.stderr
                )
