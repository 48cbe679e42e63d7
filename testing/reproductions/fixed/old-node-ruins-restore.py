"""A node whose directory was moved aside should not write into the store that is restored in its
place.
"""

import time

from rig import TMP, call, lines, parse, put, run, serve, stop, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("apply", "--addr", addr, stdin=lines({"ops": [put(shard, "k", "v")]} for shard in (1, 2)))
run("backup", "--dir", store, "--to", TMP / "backups")
time.sleep(3)
store.rename(TMP / "store.old")
restore = call("restore", "--from", TMP / "backups", "--dir", store)
if restore.returncode:
    run("restore", "--from", TMP / "backups", "--dir", TMP / "elsewhere")
    verdict(True, f"the restore was refused: {restore.stderr}")
run("verify", "--dir", store)
saved = sum(
    call("put", "--addr", addr, "--timeout", "2s", "--shard", shard, "late", "v").returncode == 0
    for shard in (1, 2, 3)
)
time.sleep(3)
stop(node)
done = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
if done.returncode:
    verdict(
        False,
        f"the old node saved {saved} more commits, and the restored store no longer opens: {done.stderr}",
    )
same, verified = (
    parse(done.stdout)[0]["root"] == parse(restore.stdout)[0]["root"],
    call("verify", "--dir", store).returncode,
)
verdict(
    same and verified == 0,
    f"the restored store has {'its' if same else 'another'} root, and verify exits {verified}",
)
