"""Known fault K58. During an upgrade "backups go on", and another copy takes over from one that is away.

SHARDROOT_PREVIOUS names the last release. A chat has an imported id. Two of three copies are upgraded, and the
third dies. A commit must be in a backup within 40 periods. With `control` there is no imported id.
"""

import sys

from pools import Pool

import rig
from rig import TMP, call, lines, need, parse, run, stop, verdict, within

NEW = rig.use_previous_release()
(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1, replicas=3).form()
group, rig.BIN = (*pool.at, "--group", "acme"), NEW


def is_backed_up(text: str) -> bool:
    run("put", *group, "mark", text)
    return within(40, lambda: text in call("dump", "--from", place, "--group", "acme").stdout, 0.5)


def status() -> dict:
    return parse(call("cluster", "status", *pool.at, "--all").stdout)[0]


if "control" not in sys.argv:
    run("put", *group, f"m/{1_512_085_950_000_216:020}", "imported")
for n in 3, 4, 5, 0, 1:
    stop(pool.children[n])
    pool.start(n)
    need(within(60, lambda: status()["healthy"], 0.3), "the upgrade stalls")
run("apply", *group, stdin=lines([{"ops": [{"op": "append", "prefix": "m/", "value": "new"}]}]))
run("compact", *pool.at, "--partition", 0)  # As any flush would.
need(is_backed_up("before"), "no backup beside the old node")
pool.kill(2)
holds = is_backed_up("after")
print([(it["severity"], it["message"]) for it in status()["problems"]])
verdict(holds, f"a commit that was saved after the old node died is backed up: {holds}")
