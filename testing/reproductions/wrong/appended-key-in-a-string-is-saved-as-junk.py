"""`appended()` "stands for" an append's key, so that a put "can have it in its own key or value" (Q20).

A service puts it in an f-string, or in a template literal, as the recipes do with every other part of
a key. That must raise an error, or give each message its index key. `control` uses a list of parts.
"""

import json
import os
import subprocess
import sys

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Scan

pool, is_control = Pool(partitions=1).form(), "control" in sys.argv
SCRIPT = """
const { Client, Commit } = await import(process.env.SHARDROOT_JS);
const group = new Client(process.argv[1]).group("ts");
for (let n = 0; n < 3; n++) {
  const commit = new Commit().append("c/9", "m/", "hi");
  const number = commit.appended().number;
  try { commit.put("u/ann", KEY, ""); } catch { break; }
  await group.commit(commit);
}
""".replace("KEY", '["wrote/9/", number]' if is_control else "`wrote/9/${number}`")

with Client(pool.at[1]) as client:
    for _ in range(3):
        commit = Commit().append("c/9", "m/", "hi")
        number = commit.appended().number
        try:
            commit.put("u/ann", ["wrote/9/", number] if is_control else f"wrote/9/{number}", "")
        except (TypeError, ValueError):
            break
        client.group("py").commit(commit)
    groups = ["py"]
    if "SHARDROOT_JS" in os.environ:
        argv = ["node", "--input-type=module", "-e", SCRIPT, pool.at[1]]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
        need(done.returncode == 0, f"node failed: {done.stderr[-200:]}")
        groups.append("ts")

    def keys(group: str, lane: str, prefix: str) -> list[str]:
        found = client.group(group).entries(Scan.prefix(lane, prefix))
        return [it.key.decode().removeprefix(prefix) for it in found]

    index = {it: keys(it, "u/ann", "wrote/9/") for it in groups}
    is_right = all(index[it] == keys(it, "c/9", "m/") for it in groups)
verdict(is_right, f"three messages have the index keys {json.dumps(index)}")
