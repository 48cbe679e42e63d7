"""Known fault K67. Backup and audit tools read a live directory with no connection (the brief).

A quiet partition's last commit sets a timer, which runs out. History then passes that commit. A tool with
only read access must still get an answer, if only with the `--durable` that its refusal names.
With `control` there is no timer.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, run, verdict

pool = Pool("--history", "2s", partitions=1, replicas=3).form()
run("put", *pool.at, "--group", "acme", "title", "kept")
run(
    "put",
    *pool.at,
    "--group",
    "other",
    "code",
    "4711",
    *["--expire-after=1s"] * ("control" not in sys.argv),
)
time.sleep(20)
failed = {}
for folder in pool.dirs[:3]:
    print(call("observe", "--dir", folder).stdout, end="")
    tools = {
        "get": ("get", "--group", "acme", "title"),
        "dump": ("dump", "--group", "acme", "--allow-stale"),
        "backup": ("backup", "--to", TMP / f"{folder.name}-backups", "--allow-stale"),
        "verify": ("verify",),
    }
    for name, words in tools.items():
        done = call(*words, "--dir", folder)
        if done.returncode and "--durable" in done.stderr:
            done = call(*words, "--dir", folder, "--durable")
        if done.returncode or (name in ("get", "dump") and "kept" not in done.stdout):
            failed[name] = failed.get(name, 0) + 1
            print(name, done.stderr, end="")
verdict(not failed, f"of three copies, these fail on so many: {failed}")
