"""A partition that takes no commits should raise an alert that pages (monitoring.md), also
when its node came back on an empty disk.

A blank node labels its metrics as partition 0, which has a leader. The nodes' real metrics from
before and after go through the shipped rules. It needs promtool, and takes the rules from $ALERTS
or deploy/alerts.yml.
"""

import json
import os
import shutil
import subprocess
import urllib.request
from pathlib import Path

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict

rules = Path(os.environ.get("ALERTS", "deploy/alerts.yml")).resolve()
need(rules.exists() and shutil.which("promtool"), f"no {rules}, or no promtool")
ports = free_addrs(4)
addrs, monitors = ports[:2], ports[2:]


def start(n):
    return spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        addrs[n],
        "--metrics",
        monitors[n],
    )


nodes = [start(0), start(1)]
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
)
run("cluster", "init", TMP / "topology.toml")


def commit(p, limit):
    return (
        call(
            "put", "--addr", addrs[0], "--partition", p, "--timeout", limit, "--shard", 1, "k", "v"
        ).returncode
        == 0
    )


need(commit(0, "30s") and commit(1, "30s"), "no commits")


def scrape() -> dict[str, str]:
    found = {}
    for monitor in monitors:
        target = f'job="shardroot",instance="{monitor}"'
        found[f"up{{{target}}}"] = "1"
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{monitor}/metrics", timeout=10)
            .read()
            .decode()
        )
        for series, value in (
            line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")
        ):
            name, _, labels = series.rstrip("}").partition("{")
            if "disk_free" not in name:  # this machine's own disk may be nearly full
                found[f"{name}{{{target},{labels}}}"] = value
    return found


def pages(before: dict[str, str], after: dict[str, str]) -> bool:
    """Whether one fires after 10 minutes of the first and 5 of the second."""

    def steps(scraped, series, count, gone):
        return [scraped[series]] * count if series in scraped else [gone] + ["_"] * (count - 1)

    inputs = [
        {
            "series": it,
            "values": " ".join(steps(before, it, 40, "_") + steps(after, it, 21, "stale")),
        }
        for it in before | after
    ]
    check = {
        "expr": 'count(ALERTS{severity="page",alertstate="firing"})',
        "eval_time": "15m",
        "exp_samples": [],
    }
    test = {"interval": "15s", "input_series": inputs, "promql_expr_test": [check]}
    (TMP / "test.yml").write_text(
        json.dumps({"rule_files": [str(rules)], "evaluation_interval": "15s", "tests": [test]})
    )
    done = subprocess.run(
        ["promtool", "test", "rules", TMP / "test.yml"], text=True, capture_output=True
    )
    need(
        done.returncode == 0 or "got:" in done.stdout + done.stderr,
        f"promtool failed: {done.stderr[-200:]}",
    )
    return done.returncode != 0


healthy = scrape()
need(not pages(healthy, healthy), "a healthy cluster pages")
need(
    pages(
        healthy,
        {
            series: "0" if series.startswith("shardroot_leader{") else value
            for series, value in healthy.items()
        },
    ),
    "the rules do not run",
)
kill(nodes[1])
shutil.rmtree(TMP / "n1")
start(1)
need(not commit(1, "5s"), "partition 1 still takes commits")
emptied = scrape()
leaders = [
    f"{series.split(',', 2)[2].rstrip('}')} {value}"
    for series, value in emptied.items()
    if series.startswith("shardroot_leader{")
]
paged = pages(healthy, emptied)
verdict(
    paged,
    f"partition 1 has been empty for 5 minutes, and {'an' if paged else 'no'} alert pages; shardroot_leader is {leaders}",
)
