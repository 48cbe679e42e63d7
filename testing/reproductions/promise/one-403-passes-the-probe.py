"""One 403 should not pass for proof that a server honours `If-None-Match`. A bucket whose policy
denies all overwriting should still take backups.
"""

import bucket

from rig import TMP, call, run, verdict

store = TMP / "store"
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")


def deny_overwrites(it: bucket.Request) -> bool:
    return it.command == "PUT" and it.key in bucket.objects and it.fail(403, "AccessDenied")


def deny_once(it: bucket.Request) -> bool:
    if it.command != "PUT":
        return False
    bucket.faults.remove(deny_once)
    return it.fail(403, "AccessDenied")


bucket.faults[:] = [deny_overwrites]
run("backup", "--dir", store, "--to", "s3://bucket/strict")
bucket.faults[:] = [lambda it: it.headers.__delitem__("If-None-Match"), deny_once]
done = call("backup", "--dir", store, "--to", "s3://bucket/lax")
verdict(
    done.returncode != 0 and "If-None-Match" in done.stderr,
    f"the backup exits {done.returncode}: {done.stderr}",
)
