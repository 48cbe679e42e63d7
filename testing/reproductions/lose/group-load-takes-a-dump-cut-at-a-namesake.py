"""`load --group` must refuse a dump that is incomplete.

A filter puts a lane in the place of each line's shard, and the dump is cut just after a namesake of its
last key. Another has only the first line that `dump --groups` of 0.4.0 prints. With `control` the first
is whole and keeps its shards, and the second is that of an empty store.
"""

import sys

from pools import Pool

from rig import TMP, call, lines, put, run, verdict

is_control, pool = "control" in sys.argv, Pool(partitions=1).form()
commit = {"ops": [put(shard, "unread", "3") for shard in range(8)]}
run("apply", "--dir", TMP / "plain", "--shards", 8)
empty = run("dump", "--dir", TMP / "plain")
run("apply", "--dir", TMP / "plain", stdin=lines([commit]))
dump = run("dump", "--dir", TMP / "plain")
for line in dump[1:]:
    line["lane"] = str(line["shard"] if is_control else line.pop("shard"))
dumps = [dump, empty] if is_control else [dump[:3], [{"seq": 9, "root": dump[0]["root"]}]]
codes = [call("load", *pool.at, "--group", "g", stdin=lines(it)).returncode for it in dumps]
verdict(codes == [not is_control] * 2, f"the loads exit {codes}")
