"""A partition that "takes no commits" pages, and `shardroot_leader` is "1 if it takes commits"
(P373 to P375).

A lone node's disk hangs its writes, under a real Prometheus with the shipped rules. A page that is
only pending counts too. With `three`, both followers' disks of a partition hang. With `control` the
lone node's disk fails its writes instead. Needs root, `fsfreeze` and `prometheus`.
"""

import json
import shutil
import sys
import time
import urllib.request
from pathlib import Path

import rig
from rig import TMP, Cluster, call, cleanup, free_addrs, need, run, serve, verdict, volume, within

from harness import disks, launch

need(shutil.which("prometheus"), "this needs prometheus")
volumes = [volume(f"disk{n}", "ext4", "300M") for n in range(3 if "three" in sys.argv else 1)]
web, *ports = free_addrs(1 + len(volumes))
if "three" in sys.argv:
    cluster = Cluster("--memory", "32MiB", dirs=[it / "store" for it in volumes])
    for n, port in enumerate(ports):
        cluster.kill(n)
        cluster.start(n, flags=("--metrics", port))
    addr = cluster.form().addr
    del volumes[cluster.leader()]
else:
    _, addr = serve(volumes[0] / "store", "--shards", 8, "--memory", "32MiB", "--metrics", ports[0])
config = {
    "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
    "rule_files": [str(Path(rig.__file__).resolve().parents[2] / "deploy/alerts.yml")],
    "scrape_configs": [{"job_name": "shardroot", "static_configs": [{"targets": ports}]}],
}
(TMP / "prometheus.yml").write_text(json.dumps(config))
flags = [f"--config.file={TMP}/prometheus.yml", f"--storage.tsdb.path={TMP}/series"]
cleanup.start(["prometheus", *flags, f"--web.listen-address={web}", "--log.level=error"])


def series(name):
    try:
        answer = urllib.request.urlopen(f"http://{web}/api/v1/query?query={name}", timeout=10)
    except OSError:
        return []
    return json.load(answer)["data"]["result"]


def alerts(severity):
    return {
        it["metric"]["alertname"] for it in series("ALERTS") if it["metric"]["severity"] == severity
    }


commit = ("put", "--addr", addr, "--timeout", "4s", "--shard", 0, "k", "v")
run(*commit)
need(within(30, lambda: len(series("shardroot_leader")) == len(ports), 1), "nothing is scraped")
time.sleep(2)
need(within(15, lambda: not alerts("page"), 1), "it pages before the fault")
for it in volumes:
    if "control" in sys.argv:
        disks.shut_down(it)
    else:
        cleanup.callback(launch.call, ["fsfreeze", "-u", it])
        rig.system("fsfreeze", "-f", it)
began = time.monotonic()
while time.monotonic() - began < 35 and not alerts("page"):
    need(call(*commit).returncode, "a commit was saved")
    time.sleep(0.5)
takes = [it["value"][1] for it in series("shardroot_leader")]
verdict(
    alerts("page"),
    f"no commit is saved for {time.monotonic() - began:.0f} s. Pages: {[*alerts('page')]}, "
    f"tickets: {[*alerts('ticket')]}, shardroot_leader: {takes}",
)
