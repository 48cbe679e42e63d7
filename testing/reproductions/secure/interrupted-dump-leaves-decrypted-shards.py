"""Without the key, nothing of an encrypted backup can be read (P243).

`dump --from --group` is piped to a slow reader, and interrupted with Ctrl-C. The shards that it has
decrypted, which have other groups' values too, must not stay in `TMPDIR`. With `control` it ends.
"""

import os
import signal
import subprocess
import sys

from pools import Pool

from rig import TMP, call, lines, need, next_line, parse, run, spawn, verdict, within

(place := TMP / "backups").mkdir()
(scratch := TMP / "scratch").mkdir()
(file := TMP / "backup.key").write_text(os.urandom(32).hex())
KEY, secret = ("--backup-key", file), os.urandom(16).hex()
pool = Pool("--backup-to", place, "--backup-every", "1s", *KEY, partitions=1).form()


def put(group, key, value):
    return {"group": group, "ops": [{"op": "put", "lane": "l", "key": key, "value": value}]}


own = [put("acme", f"k{n}", "v" * 2000) for n in range(200)]
others = [put(f"g{n}", "k", secret) for n in range(200)]
seq = max(it["seq"] for it in run("apply", *pool.at, stdin=lines(own + others)))


def is_backed_up():
    listed = parse(call("backup", "list", "--from", place / "partition-0", *KEY).stdout)
    return any(it.get("seq", 0) >= seq for it in listed)


need(within(30, is_backed_up, 0.3), "no backup came")
wrap = ("env", "--default-signal=INT", f"TMPDIR={scratch}")
dump = spawn("dump", "--from", place, "--group", "acme", *KEY, wrap=wrap, stdout=subprocess.PIPE)
need(next_line(dump), "the dump failed")
if "control" not in sys.argv:
    dump.send_signal(signal.SIGINT)
dump.communicate(timeout=30)
left = [it for it in scratch.rglob("*") if it.is_file() and secret.encode() in it.read_bytes()]
verdict(not left, f"{len(left)} files in TMPDIR have another group's value in plain text")
