"""A healthy cluster raises no alert (P376), also once it has the spares that the manual asks for
(P148, P154).

The nodes' real metrics go through the shipped rules, so it needs promtool. With `control`, there is
no spare.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from rig import TMP, Cluster, free_addrs, need, run, verdict, within

SPARE, CATALOGUE = 6, (3, 4, 5)
rules = Path(os.environ.get("ALERTS", "deploy/alerts.yml")).resolve()
need(rules.exists() and shutil.which("promtool"), f"no {rules}, or no promtool")
has_spare = "control" not in sys.argv
monitors = free_addrs(6 + has_spare)


class Monitored(Cluster):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            super().start(n, flags=("--metrics", monitors[n]))


cluster = Monitored("--memory", "16MiB", spares=3 + has_spare).form()
addrs, at = cluster.addrs, ("--addr", cluster.addr)
run("cluster", "add-catalogue", *(f"z{n % 3}={addrs[n]}" for n in CATALOGUE), *at)
if has_spare:
    [spare] = run("cluster", "spare", "add", f"z0={addrs[SPARE]}", *at)
    need(spare["state"] == "ready", "the spare is not ready")
time.sleep(12)  # The controller looks again.
need(within(30, lambda: not cluster.problems()), "the cluster has problems")

inputs, web = [], urllib.request.build_opener(urllib.request.ProxyHandler({}))
for monitor in monitors:
    target = f'job="shardroot",instance="{monitor}"'
    inputs.append({"series": f"up{{{target}}}", "values": "1x60"})
    for line in web.open(f"http://{monitor}/metrics", timeout=10).read().decode().splitlines():
        series, _, value = line.rpartition(" ")
        name, _, labels = series.rstrip("}").partition("{")
        if line[0] != "#" and "disk_free" not in name:  # This machine's disk may be nearly full.
            inputs.append({"series": f"{name}{{{target},{labels}}}", "values": f"{value}x60"})

firing = 'count by (alertname, partition) (ALERTS{alertstate="firing"})'
check = {"expr": firing, "eval_time": "59m", "exp_samples": []}
test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}
(TMP / "test.yml").write_text(json.dumps({"rule_files": [str(rules)], "tests": [test]}))
done = subprocess.run(
    ["promtool", "test", "rules", TMP / "test.yml"], text=True, capture_output=True
)
said = done.stdout + done.stderr
need(done.returncode == 0 or "got:" in said, f"promtool failed: {said[-200:]}")
found = said.partition("got:")[2].strip()
verdict(not found, f"`cluster status` has no problem, and these alerts fire: {found or 'none'}")
