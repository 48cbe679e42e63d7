"""`restore --at` and `watch --since` should honour or refuse a time's offset from UTC, also when
the time has a fraction of a second.
"""

import time
from datetime import UTC, datetime, timedelta, timezone

from rig import TMP, call, parse, run, serve, verdict

store, place = TMP / "store", TMP / "place"
node, addr = serve(store, "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "k", "good")
time.sleep(2)
now = datetime.now(UTC)


def spelled(**offset):
    return now.astimezone(timezone(timedelta(**offset))).isoformat(timespec="microseconds")


time.sleep(2)
run("put", "--addr", addr, "--shard", 1, "k", "ruined")

watched = call("watch", "--addr", addr, "--since", spelled(hours=2), "--no-follow")
seqs = [change["seq"] for change in parse(watched.stdout)]

# An offset of one minute stands for one of hours, so that the backup can cover it without a long wait.
time.sleep(62)
run("backup", "--dir", store, "--to", place)
restored = call("restore", "--from", place, "--dir", TMP / "restored", "--at", spelled(minutes=1))
value = (
    None
    if restored.returncode
    else run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
)
verdict(
    (watched.returncode != 0 or seqs == [2]) and value != "ruined",
    f"watch --since {spelled(hours=2)} exits {watched.returncode} with seqs {seqs}, where 2 came later; "
    f"restore --at {spelled(minutes=1)} exits {restored.returncode} with the value {value!r}",
)
