"""The write of one node's `label` fails once, as its partition is created.

Scheduled backups then report no failure, so `cluster restore` must be able to use them. With
`control` no write fails. With `three` the partition has three copies.
"""

import shutil
import subprocess
import sys
import time
import urllib.request

from rig import TMP, call, cleanup, free_addrs, kill, need, parse, run, spawn, stop, verdict, within

need(shutil.which("strace"), "this needs strace")
count = 3 if "three" in sys.argv else 1
*addrs, metrics = free_addrs(count + 1)
place, nodes = TMP / "backups", []
place.mkdir()
for n, addr in enumerate(addrs):
    (TMP / f"n{n}").mkdir()
    flags = ["--cluster", "c", "--listen", addr, "--backup-to", place, "--backup-every", "1s"]
    flags += ["--metrics", metrics] * (n == 0)
    nodes.append(spawn("serve", *flags, "--dir", TMP / f"n{n}"))
zones = "".join(f'z{n} = ["{addr}"]\n' for n, addr in enumerate(addrs))
topology = TMP / "topology.toml"
topology.write_text(f'cluster = "c"\nreplicas = {count}\nshards = 4\n[zones]\n{zones}')
time.sleep(1)

if "control" not in sys.argv:
    # The label is written under this name, and then renamed.
    argv = ["strace", "-f", "-p", nodes[0].pid, "-o", TMP / "trace", "-P", TMP / "n0" / "draft"]
    argv += ["-e", "inject=pwrite64:error=EIO:when=1"]
    fault = subprocess.Popen(list(map(str, argv)), stderr=subprocess.PIPE)
    cleanup.callback(kill, fault)
    fault.stderr.readline()
run("cluster", "init", topology)
if "control" not in sys.argv:
    stop(fault)
    need(not (TMP / "n0" / "label").exists(), "the label was written")

seq = run("put", "--addr", addrs[0], "--shard", 0, "a", "b")[0]["seq"]


def listed():
    return parse(call("backup", "list", "--from", place / "partition-0").stdout)


need(within(20, lambda: any(it.get("seq") == seq for it in listed())), "no backup was made")
time.sleep(12)  # a damaged label would have been mended by now
text = urllib.request.urlopen(f"http://{metrics}/metrics").read().decode()
failures = text.split("\nshardroot_backup_failures_total")[1].split()[1]
run("cluster", "status", "--addr", addrs[0], "--check")
run("backup", "check", "--from", place / "partition-0")
for node in nodes:
    kill(node)
restore = call("cluster", "restore", "--from", place, "--dry-run", "--accept-data-loss")
verdict(
    restore.returncode == 0,
    f"with {failures} backup failures, cluster restore exits {restore.returncode} {restore.stderr}",
)
