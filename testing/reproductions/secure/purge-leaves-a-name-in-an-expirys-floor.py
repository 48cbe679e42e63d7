"""A purge must remove an erased group's name, also if one of its keys had once expired."""

import sys

from pools import Pool

from rig import TMP, lines, need, run, verdict, within

GROUP = "annsprivateclinic"


def holders():
    found = []
    for path in (it for folder in pool.dirs for it in folder.rglob("*")):
        try:
            found += [str(path.relative_to(TMP))] * (GROUP.encode() in path.read_bytes())
        except OSError:
            continue
    return found


pool = Pool(replicas=3).form()
own = *pool.at, "--group", GROUP
puts = [{"op": "put", "lane": "c", "key": key, "value": "hi"} for key in ("m/1", "title")]
run("apply", *own, stdin=lines([{"ops": puts}]))
run("retention", "set", *own, "--keys", "m/", "--after", "1h" if "control" in sys.argv else "1s")
if "control" not in sys.argv:
    need(within(30, lambda: len(run("dump", *own)) == 2), "nothing expired")
run("retention", "remove", *own, "--keys", "m/")
run("erase", *own)
for _ in range(2):
    run("compact", *own, "--purge")
verdict(not holders(), f"after two purges the name is in {len(holders())} files: {holders()[:2]}")
