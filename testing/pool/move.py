"""One large group moves between two partitions, beside other groups' commits and its own."""

import base64
import itertools
import json
import os
import random
import statistics
import subprocess
import threading
import time

from traffic import Traffic

FLAGS = {
    "gigabytes": 1.0,
    "rate": 25_000,
    "replicas": 3,
    "cores": 2,
    "move-rate": "32MB",
    "history": "256MiB",
}
KEYS = 500


def run(cluster, args):
    cluster.flags = ["--fsync-delay=1ms", f"--history={args.history}", "--memory=512MiB"]
    cluster.cores_each, cluster.disk_bytes = args.cores, 200 << 30
    crews = cluster.create(2, shards=4096, replicas=args.replicas)
    spare_cores = cluster.cores[2 * args.replicas * args.cores :] or cluster.cores
    os.sched_setaffinity(0, spare_cores)
    cluster.call("cluster", "auto", "--balance=off", "--linger=0", "--move-rate", args.move_rate)
    fill(cluster, args.gigabytes)
    source = cluster.call("locate", "--group=g0")[0]["partition"]

    traffic, seconds = Traffic(cluster, 1), []
    traffic.rate = 1000
    load = ["bench", "--groups=1000", f"--rate={2 * args.rate}", "--duration=1h"]
    bench = subprocess.Popen(cluster.command(*load), stdout=subprocess.PIPE)
    threading.Thread(
        target=seconds.extend, args=[map(json.loads, bench.stdout)], daemon=True
    ).start()

    def during(work):
        first, began = len(seconds), time.monotonic()
        before = [cluster.cpu_seconds(crews[at]) for at in (source, 1 - source)]
        result, took = work(), time.monotonic() - began
        after = [cluster.cpu_seconds(crews[at]) for at in (source, 1 - source)]
        time.sleep(1)
        tails = [it["p99_ms"] for it in seconds[first:]]
        return result, {
            "seconds": round(took, 1),
            "median_p99_ms": statistics.median(tails),
            "worst_p99_ms": max(tails),
            "cores": [
                round((end - start) / took, 2) for start, end in zip(before, after, strict=True)
            ],
        }

    time.sleep(10)
    _, usual = during(lambda: time.sleep(15))
    cluster.report("before the move", **usual)
    lags = []
    threading.Thread(target=lag, args=[cluster, lags], daemon=True).start()
    [moved], beside = during(
        lambda: cluster.call("cluster", "move", "--group=g0", "--to", 1 - source)
    )
    rate = round(moved["bytes"] / beside["seconds"] / 1e6, 1)
    cluster.report(
        "the move pauses for under 100 ms", moved["pause_ms"] < 100, **moved, mb_per_s=rate
    )
    holds = beside["median_p99_ms"] <= max(10, 1.05 * usual["median_p99_ms"])
    cluster.report("other groups' p99 holds", holds, **beside)
    _, after = during(lambda: time.sleep(15))
    cluster.report("after the move", **after)

    def is_freed(_):
        ranges = cluster.call("ranges", "--partition", source)
        return sum(it["bytes"] for it in ranges if "," in it["positions"]) < moved["bytes"] / 10

    waited = cluster.wait("the source gets its space back", is_freed, limit=180)
    cluster.report("the source has nine tenths of that space back", within_seconds=16 + waited)
    cluster.report(
        "other groups have no errors",
        bench.poll() is None and not any(it["errors"] for it in seconds),
    )
    cluster.report(
        "a feed may be ten seconds behind",
        bool(lags) and not any(lags),
        resumed=len(lags),
        errors=[*filter(None, lags)][:2],
    )
    traffic.check()


def lag(cluster, errors):
    """Resumes a feed of a quiet group in each partition, ten seconds after its cursor."""
    names = (f"--group=quiet{it}" for it in range(16))
    groups = {cluster.call("locate", it)[0]["partition"]: it for it in names}
    for group in itertools.cycle(groups.values()):
        cursor = cluster.call("watch", group, "--no-follow")[-1]["cursor"]
        time.sleep(10)
        resume = cluster.command("watch", group, "--no-follow", f"--from={cursor}")
        ran = subprocess.run(resume, capture_output=True, text=True)
        errors.append(ran.returncode and ran.stderr + ran.stdout)


def fill(cluster, gigabytes):
    """Messages of 300 bytes, in a thousand conversations."""
    apply = subprocess.Popen(
        cluster.command("apply", "--group=g0"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    )
    for commit in range(round(gigabytes * 1e9 / 340 / KEYS)):
        text = base64.b64encode(random.randbytes(225 * KEYS))
        op = b'{"op":"put","lane":"c%d","key":"m/%%012d","value":"%%s"}' % (commit % 1000)
        ops = (op % (commit * KEYS + at, text[300 * at : 300 * at + 300]) for at in range(KEYS))
        apply.stdin.write(b'{"group":"g0","ops":[%s]}\n' % b",".join(ops))
    apply.stdin.close()
    assert apply.wait() == 0, "the group could not be filled"
