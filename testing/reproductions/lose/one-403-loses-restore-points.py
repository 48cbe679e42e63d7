"""An answer of S3 that proves no damage should cost no restore point, and if it passes at once, no
second copy of the store.
"""

import bucket

from rig import TMP, call, lines, need, put, run, verdict


def harm(name: str, errors: list[tuple[int, str]]) -> str | None:
    store, place, is_brief = TMP / name, f"s3://bucket/{name}", len(errors) == 1

    def commit(key: str) -> int:
        request = lines([{"ops": [put(1, key, "v")]}])
        return run("apply", "--dir", store, "--shards", 4, stdin=request)[0]["seq"]

    def refuse(it: bucket.Request) -> object:
        return it.command == "GET" and "/packs/" in it.key and errors and it.fail(*errors.pop())

    commit("a")
    # As on any node that has run for longer than its history.
    run("compact", "--dir", store, "--purge")
    commit("b")
    run("backup", "--dir", store, "--to", place)
    wanted = commit("c")
    commit("d")
    count, bucket.faults[:] = len(errors), [refuse]
    second = call("backup", "--dir", store, "--to", place)
    need(len(errors) < count or not count, "no read was refused")
    bucket.faults.clear()
    run("backup", "--dir", store, "--to", place)
    if call("restore", "--from", place, "--dir", f"{store}-back", "--seq", wanted).returncode:
        return f"{name} loses a root"
    return f"{name}: {second.stderr}" if is_brief and "packs/" in second.stderr else None


need(not harm("control", []), "the control failed")
answers = [
    (403, "RequestTimeTooSkewed", 1),
    (400, "ExpiredToken", 1),
    (403, "AccessDenied", 1),
    (404, "", 1),
    (403, "AccessDenied", 99),
    (403, "InvalidObjectState", 99),
    (404, "NoSuchBucket", 99),
]
harms = [harm(f"{status}{code}x{n}", [(status, code)] * n) for status, code, n in answers]
verdict(not any(harms), f"of {len(harms)} answers, these do harm: {[it for it in harms if it]}")
