"""A backup should refuse a server that ignores `If-None-Match`, and obey the `AWS_*` variables."""

import time

import bucket

from rig import TMP, call, run, verdict

store = TMP / "store"


def is_refused(name: str, words: str, *settings: str) -> bool:
    done = call("backup", "--dir", store, "--to", f"s3://bucket/{name}", wrap=["env", *settings])
    has_packs = any(key.startswith(f"{name}/packs/") for key in bucket.objects)
    return done.returncode != 0 and words in done.stderr and not has_packs


run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
run("backup", "--dir", store, "--to", "s3://bucket/control")
refused = {"no TLS": is_refused("plain", "scheme", "AWS_ALLOW_HTTP=false")}
bucket.faults[:] = [lambda _: time.sleep(0.5)]
refused["too slow"] = is_refused("slow", "timed out", "AWS_TIMEOUT=20ms")
bucket.faults[:] = [lambda it: it.headers.__delitem__("If-None-Match")]
refused["overwrites"] = is_refused("lax", "If-None-Match")
verdict(all(refused.values()), f"refused: {refused}")
