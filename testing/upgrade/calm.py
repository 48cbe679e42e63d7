"""The manual's upgrade, with no fault."""

import json
import shutil
import urllib.parse
import urllib.request
from pathlib import Path
from typing import NoReturn

from mixed import NEW, PATIENCE_S, Mixed, expect, say
from traffic import LONGEST_COMMIT_S, Traffic

import rig
from rig import TMP, Json, free_addrs, need, within


class Prometheus:
    """Judges the nodes by the shipped rules, every second."""

    def __init__(self, pool: Mixed) -> None:
        need(shutil.which("prometheus"), "this needs `prometheus`")
        targets = [{"targets": [node.metrics for node in pool.nodes]}]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(Path(__file__).resolve().parents[2] / "deploy/alerts.yml")],
            "scrape_configs": [{"job_name": "shardroot", "static_configs": targets}],
        }
        (TMP / "prometheus.yml").write_text(json.dumps(config))
        [self.addr] = free_addrs(1)
        flags = [f"--config.file={TMP}/prometheus.yml", f"--storage.tsdb.path={TMP}/series"]
        flags += [f"--web.listen-address={self.addr}", "--log.level=error"]
        rig.cleanup.start(["prometheus", *flags])
        has_all = within(PATIENCE_S, lambda: len(self.ask("up == 1")) == len(pool.nodes), 0.2)
        need(has_all, "Prometheus does not scrape the nodes")

    def ask(self, query: str) -> list[Json]:
        url = f"http://{self.addr}/api/v1/query?query={urllib.parse.quote(query)}"
        try:
            return json.load(urllib.request.urlopen(url, timeout=PATIENCE_S))["data"]["result"]
        except OSError:
            return []

    def fired(self) -> list[Json]:
        need(self.ask("up"), "Prometheus has ended")
        return [it["metric"] for it in self.ask('max_over_time(ALERTS{alertstate="firing"}[1h])')]


def play(seed: int, is_timed: bool) -> NoReturn:
    pool = Mixed(has_lone=False)
    prometheus, traffic = Prometheus(pool), Traffic(pool, seed)
    pool.await_backups()
    for node in pool.nodes:
        pool.drain(node)
        node.stop()
        node.start(NEW)
        say("upgraded", node.addr)
        traffic.await_progress()
        pool.check_while_mixed()
    pool.await_health()
    pool.await_rise()
    traffic.await_progress()
    pool.await_backups()
    traffic.stop()

    traffic.check()
    expect(not (fired := prometheus.fired()), f"alerts have fired: {fired}")
    longest = max(it.took_s for it in traffic.all_sent())
    figure = f"the longest commit took {longest * 1000:.0f} ms"
    expect(longest <= LONGEST_COMMIT_S or not is_timed, figure)
    pool.end()
    pool.restore()
    traffic.check_data()
    rig.verdict_now(True, f"{traffic.summary()}, and {figure}")
