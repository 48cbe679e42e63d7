"""A plain store's dump goes into a group with `load --group --lane`. Its shards have one key name in
common. The load must refuse that, as it does for a small dump ("this key was given before"), or keep
every value. It must not exit with 0 and count keys that it has lost (P80, P359).

The script adds `--overwrite` only if `load` says to. With `control` no two shards share a name.
"""

import json
import sys

from pools import Pool

from rig import TMP, call, lines, need, put, run, verdict

is_control = "control" in sys.argv
pool = Pool(partitions=1).form()


def ops(shard: int) -> list[dict]:
    messages = [put(shard, f"c/{shard}/m/{n:020}", "hi") for n in range(1100)]
    return [*messages, put(shard, f"title{shard}" if is_control else "title", f"title of {shard}")]


run("apply", "--dir", TMP / "plain", "--shards", 8, stdin=lines({"ops": ops(s)} for s in range(8)))
dump = call("dump", "--dir", TMP / "plain").stdout
load = "load", *pool.at, "--group", "acme", "--lane", "old"
done = call(*load, stdin=dump)
if done.returncode and "add --overwrite" in done.stderr:
    done = call(*load, "--overwrite", stdin=dump)
if done.returncode:
    need(not is_control, f"the load failed: {done.stderr}")
    verdict(True, f"refused: {done.stderr}")
said = json.loads(done.stdout)
found = run("dump", *pool.at, "--group", "acme")[1:]
titles = sum(it["value"].startswith("title") for it in found)
verdict(
    titles == 8,
    f"load exited with 0 and counted {said['loaded'] + said['unchanged']} keys; "
    f"the group has {len(found)}, with {titles} of 8 titles",
)
