"""Once a take-over has settled a fork, `restore --at` should not give the copy that was rejected.
The clone and the original take turns in one directory.
"""

import time
from datetime import UTC, datetime

from rig import TMP, call, need, run, system, verdict

store, original, place = TMP / "store", TMP / "original", TMP / "place"


def put(where: object, value: str) -> str:
    """Gives a time at which that was the last commit."""
    run("put", "--dir", where, "--create", "--shard", 1, "k", value)
    time.sleep(1.2)
    moment = datetime.now(UTC).isoformat()
    time.sleep(1.2)
    return moment


def restored(name: str, *flags: object) -> str:
    done = call("restore", "--from", place, "--dir", TMP / name, *flags)
    if done.returncode:
        return done.stderr
    return run("get", "--dir", TMP / name, "--shard", 1, "k")[0]["value"]


together = put(store, "shared")
run("backup", "--dir", store, "--to", place)
system("cp", "-a", store, original)
put(original, "real")
apart = put(store, "clone")
run("backup", "--dir", store, "--to", place)
system("find", store, "-mindepth", 1, "-delete")
system("cp", "-a", f"{original}/.", store)
need(call("backup", "--dir", store, "--to", place).returncode, "there was no fork")
run("backup", "--dir", store, "--to", place, "--take-over")
got = [restored("a", "--at", together), restored("b", "--seq", 2), restored("c", "--at", apart)]
verdict(got[:2] == ["shared", "real"] and "took the place over" in got[2], f"restored: {got}")
