"""A lone store never opens below a root that it returned, unless its mark is lost too (the fix of 909).

It saves 20 commits and is killed, and its commit log reads as it did before them. The mark is sound,
but gives read errors during one open. That must refuse, and keep the shard's copy of the commits.
With `control` the mark reads well.
"""

import sys
import time

from pools import Caller

from rig import TMP, call, kill, lines, need, parse, put, run, serve, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 4, "--memory", "32MiB")
run("put", "--addr", addr, "--shard", 1, "first", "v")
time.sleep(5)
before = {log: log.read_bytes() for log in (store / "commits").iterdir()}
caller = Caller("--addr", addr)
receipts = [caller.ask({"ops": [put(1, f"message-{n}", "v")]}) for n in range(20)]
kill(node)
need(all("root" in it for it in receipts), "a commit failed")
for log, old in before.items():
    log.write_bytes(old)

[mark] = store.glob("logs/*.mark")
fails = ("strace", "-f", "-o", TMP / "trace", "-P", mark, "-e", "inject=pread64:error=EIO")
wrap = () if "control" in sys.argv else fails
opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]), wrap=wrap)
kept = any(b"message-19" in it.read_bytes() for it in store.rglob("*") if it.is_file())
if opened.returncode:
    need(".mark" in opened.stderr, f"it failed for another cause: {opened.stderr}")
    verdict(kept, f"the store is refused, and still has the last commit's bytes: {kept}")
seq, saved = parse(opened.stdout)[0]["seq"], receipts[-1]["seq"]
verdict(seq >= saved, f"seq {saved} was returned, and it opens at {seq}; its bytes remain: {kept}")
