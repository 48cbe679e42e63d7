"""One flipped bit in a killed lone node's last record must not give an earlier root, also if that
commit has 6,000 operations on shard 0, and the bit is far into their list.

`control` sends the same commit to shard 1.
"""

import sys

from rig import TMP, call, kill, lines, need, parse, put, run, serve, verdict

shard = 1 if "control" in sys.argv else 0
store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("apply", "--addr", addr, stdin=lines([{"ops": [put(0, "first", "v")]}]))
segment = min((store / "commits").glob("*.commits"))
start = -(-len(segment.read_bytes().rstrip(b"\0")) // 4096) * 4096
saved = run(
    "apply", "--addr", addr, stdin=lines([{"ops": [put(shard, f"k{n}", "v") for n in range(6000)]}])
)[0]["seq"]
kill(node)
data = bytearray(segment.read_bytes())
need(len(data.rstrip(b"\0")) > start + 6000, "the record is not where it was expected")
data[start + 5000] ^= 1
segment.write_bytes(data)
verified = call("verify", "--dir", store).returncode
done = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
if done.returncode:
    verdict(segment.name in done.stderr, f"the open failed: {done.stderr}")
reopened = parse(done.stdout)[0]["root_seq"]
verdict(
    reopened >= saved,
    f"seq {saved} got its receipt, verify exits {verified}, and the store reopened at {reopened}",
)
