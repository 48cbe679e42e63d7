"""`ShardrootNoLeader` pages for a partition that should take commits and has no leader (P374).
A pool is healthy after `cluster retire` (P137, P139), so it must not page then.

The nodes' real metrics from before, during and after the retirement go through the shipped rules.
The retired nodes are taken off the scrape list as they exit. It needs promtool. With `control`, no
partition is retired.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from pools import Pool

from rig import TMP, call, free_addrs, need, spawn, verdict, within

rules = Path(os.environ.get("ALERTS", "deploy/alerts.yml")).resolve()
need(rules.exists() and shutil.which("promtool"), f"no {rules}, or no promtool")
monitors = free_addrs(5)


class Monitored(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            self.flags = ("--history", "2s", "--metrics", monitors[n])
            super().start(n)


def scrape() -> dict[str, str]:
    found, web = {}, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for monitor in monitors:
        with suppress(OSError):
            text = web.open(f"http://{monitor}/metrics", timeout=10).read().decode()
            target = f'job="shardroot",instance="{monitor}"'
            found[f"up{{{target}}}"] = "1"
            for line in text.splitlines():
                series, _, value = line.rpartition(" ")
                name, _, labels = series.rstrip("}").partition("{")
                # This machine's own disk may be nearly full.
                if line[0] != "#" and "disk_free" not in name and "_bucket" not in name:
                    found[f"{name}{{{target},{labels}}}"] = value
    return found


def pages(scrapes: list[dict[str, str]], minutes: int) -> str:
    """The pages that fire once the last scrape has stood for so long. They are a minute apart."""

    def values(series: str) -> str:
        seen = [it.get(series, "stale") for it in scrapes]
        return " ".join(seen) + (f"x{minutes}" if series in scrapes[-1] else "")

    inputs = [{"series": it, "values": values(it)} for it in set().union(*scrapes)]
    firing = 'count by (alertname, partition) (ALERTS{severity="page",alertstate="firing"})'
    check = {"expr": firing, "eval_time": f"{len(scrapes) + minutes - 2}m", "exp_samples": []}
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}
    file = TMP / "test.yml"
    file.write_text(
        json.dumps({"rule_files": [str(rules)], "evaluation_interval": "2m", "tests": [test]})
    )
    done = subprocess.run(["promtool", "test", "rules", file], text=True, capture_output=True)
    said = done.stdout + done.stderr
    need(done.returncode == 0 or "got:" in said, f"promtool failed: {said[-200:]}")
    return said.partition("got:")[2].strip()


pool = Monitored().form()
check = ("cluster", "status", "--check", "--addr", pool.addrs[0])
need(within(30, lambda: call(*check).returncode == 0), "the pool is not healthy")
scrapes = [scrape(), scrape(), scrape()]
if "control" not in sys.argv:
    spawn("cluster", "retire", *pool.at, "--partition", 1)

    def has_exited():
        return scrapes.append(scrape()) or pool.children[1].poll() is not None

    need(within(90, has_exited, 0.5), "the retired node goes on")
time.sleep(12)  # The controller looks again.
need(call(*check).returncode == 0, "the pool is not healthy afterward")
scrapes.append(scrape())
found = pages(scrapes, 30 * 60)
when = "30 hours" if found else "10 minutes"
found = found or pages(scrapes, 10)
verdict(
    not found, f"`cluster status --check` passes, and {when} later these page: {found or 'none'}"
)
