"""clients.md: an unsaved commit with letters is unknown "unless its `born` is still the group's".

As bug 1135, with `Store.Commit` and a fresh `group_born`. With `control` there is no restore.
"""

import base64
import json
import shutil
import subprocess
import sys
import time

from pools import Pool

from rig import TMP, need, run, verdict


def text(value):
    return base64.b64encode(value.encode()).decode()


pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
run("put", *pool.at, "--group", name, "k", "v")
if "control" not in sys.argv:
    time.sleep(1.5)
    run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
    pool.kill(1)
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
    pool.start(1)
    run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
born = run("locate", *pool.at, "--group", name)[0]["born"]
ops = [{"put": {"key": text("k"), "value": text("w")}}]
commit = {
    "group": {"name": text(name), "lanes": [""]},
    "id": {"client": text("api-7"), "number": 1, "group_born": born},
    "conditions": [{"key": text("k"), "absent": True}],
    "ops": ops,
    "send": [{"group": {"name": text(receiver), "lanes": [""]}, "ops": ops}],
}
command = ["grpcurl", "-plaintext", "-d", json.dumps({"commit": commit}), pool.addrs[1]]
told = [
    subprocess.run([*command, "shardroot.v1.Store/Commit"], capture_output=True, text=True).stderr
    for _ in range(2)
]
need(all("condition" in it for it in told), told[0])
verdict(not any("may have arrived" in it for it in told), told[1])
