"""A shard's log is replaced, while the node is down, by the file of that name from another store (a
sibling partition). The node must name it as damaged.
"""

import shutil
import sys

from rig import TMP, call, lines, parse, put, run, serve, verdict

control = "control" in sys.argv
for name in ("ours", "them"):
    run(
        "apply",
        "--dir",
        TMP / name,
        "--shards",
        4,
        "--in-flight",
        1,
        stdin=lines({"ops": [put(1, f"k{n}", f"{name}-{n}")]} for n in range(10)),
    )
[log] = (TMP / "ours/logs").iterdir()
shutil.copyfile(TMP / ("ours" if control else "them") / "logs" / log.name, TMP / "copy")
shutil.copyfile(TMP / "copy", log)
before = call("verify", "--dir", TMP / "ours").returncode
node, addr = serve(TMP / "ours")
got = call("get", "--addr", addr, "--shard", 1, "k3")
value = parse(got.stdout)[0].get("value") if got.returncode == 0 else None
call("compact", "--addr", addr, "--purge")
after = call("verify", "--dir", TMP / "ours").returncode
verdict(
    value in (None, "ours-3"),
    f"the node answered {value!r} for a key saved as 'ours-3'; verify exited {before} before a flush and {after} after it",
)
