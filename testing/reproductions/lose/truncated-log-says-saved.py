"""A node whose commit log is emptied in place should stop saying saved, as it does when the file is
removed or replaced.

Log rotation with `copytruncate` does this, and so does `truncate -s 0` by someone who wants space
back. The shards' `logs/*.log` are tried too. A commit that is called saved afterward should be
readable after a clean stop and a restart. With `control` the files are only copied.
"""

import os
import shutil
import sys
import time

from rig import TMP, call, lines, need, parse, put, run, serve, stop, verdict

seen, holds = [], True
for pattern in "commits/*", "logs/*.log":
    store = TMP / pattern.split("/")[0]
    node, addr = serve(store, "--shards", 8)
    run(
        "apply",
        "--addr",
        addr,
        stdin=lines({"ops": [put(1, f"before{n}", "v" * 100)]} for n in range(20)),
    )
    time.sleep(4)  # a checkpoint follows
    need(files := list(store.glob(pattern)), f"no files match {pattern}")
    for file in files:
        shutil.copy(file, TMP / "rotated")
        if sys.argv[1:] != ["control"]:
            os.truncate(file, 0)
    commits = lines({"ops": [put(1, f"after{n}", "v")]} for n in range(20))
    saved = sum(
        "root" in answer
        for answer in parse(call("apply", "--addr", addr, "--timeout", "3s", stdin=commits).stdout)
    )
    time.sleep(4)
    stop(node)
    read = call("get", "--dir", store, "--shard", 1, "after0")
    opened = call("apply", "--dir", store, stdin=lines([{"get": {"shard": 1, "key": "after0"}}]))
    is_there = any(answer.get("value") for answer in parse(opened.stdout))
    holds &= not saved or is_there
    seen.append(
        f"{pattern}: {saved} saved, exit {node.returncode}, then {'readable' if is_there else 'not readable'}"
    )
    print(pattern, "->", (opened.stderr + opened.stdout).strip()[-250:])
verdict(holds, "; ".join(seen))
