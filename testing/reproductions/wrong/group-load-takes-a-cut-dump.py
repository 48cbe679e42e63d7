"""`load --group` must refuse a dump that is incomplete, as a plain `load` does (P359).

Two dumps lose their ends, as when `dump` is killed in a pipe: one of a plain store whose shards
become lanes, and one of `dump --dir --groups`. With `control` they are whole, and must load.
"""

import json
import sys

from pools import Pool

from rig import TMP, call, lines, need, put, run, verdict

is_control = "control" in sys.argv
source, target = Pool(partitions=1, name="source").form(), Pool(partitions=1, name="target").form()


def inbox(shard):
    return [put(shard, f"m/{n:020}", "hi") for n in range(99)] + [put(shard, "unread", "3")]


run(
    "apply", "--dir", TMP / "plain", "--shards", 8, stdin=lines({"ops": inbox(s)} for s in range(8))
)
plain = run("dump", "--dir", TMP / "plain")
for line in plain[1:]:
    line["lane"] = f"user{line['shard']}"  # `load` says: "give this line a `lane`"

keys = lines({"key": f"m/{n:020}", "value": "hi"} for n in range(800))
run("load", *source.at, "--group", "pooled", stdin=keys)
pooled = run("dump", "--dir", source.dirs[0], "--groups", "--allow-stale")

problems = []
for group, dump in ("plain", plain), ("pooled", pooled):
    need(len(dump) == 801, f"the {group} dump has {len(dump)} lines")
    done = call(
        "load", *target.at, "--group", group, stdin=lines(dump if is_control else dump[:151])
    )
    if is_control:
        need(done.returncode == 0, f"a whole dump was refused: {done.stderr}")
    elif done.returncode == 0:
        problems.append(f"{group}: exit 0 with {json.loads(done.stdout)['loaded']} of 800 keys")
verdict(not problems, "; ".join(problems) or "no cut dump passed for a whole one")
