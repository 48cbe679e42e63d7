"""The dashboard's queries, put to a real Prometheus that scrapes real nodes."""

import json
import math
import re
from pathlib import Path
from urllib.error import HTTPError, URLError
from urllib.parse import urlencode
from urllib.request import urlopen

import shardroot
from conftest import SHARDROOT, Node, eventually, free_addr, run

DASHBOARD = Path(__file__).parents[2] / "deploy/dashboard.json"


def values(prometheus, query):
    variables = {"$job": "shardroot", "$partition": ".*", "$__rate_interval": "1m"}
    query = re.sub(r"\$\w+", lambda name: variables[name[0]], query)
    try:
        with urlopen(f"http://{prometheus}/api/v1/query?{urlencode({'query': query})}") as answer:
            return [float(series["value"][1]) for series in json.load(answer)["data"]["result"]]
    except URLError as error:
        is_starting = not isinstance(error, HTTPError) or error.code == 503
        assert is_starting, f"{query}: {error}"
        return []


def start_pool(processes, home):
    """Gives the addresses of its nodes' metrics. Only a catalogue's leader has the controller's."""
    nodes = {free_addr(): free_addr() for _ in range(4)}
    for addr, metrics in nodes.items():
        flags = ["--cluster=pool", "--listen", addr, "--metrics", metrics]
        processes.start([SHARDROOT, "serve", "--dir", home / addr, *flags])
    lone, *catalogue = nodes
    topology = f"cluster = 'pool'\nreplicas = 1\nshards = 8\n{catalogue = }\nzones.a = {[lone]}"
    (home / "topology.toml").write_text(topology)
    run(SHARDROOT, "cluster", "init", "--groups", home / "topology.toml")
    return nodes.values()


def test_every_panel_has_data(processes, tmp_path):
    metrics, prometheus = free_addr(), free_addr()
    settings = ["--shards", "4", "--metrics", metrics, "--backup-to", tmp_path]
    node = Node(processes, tmp_path / "store", *settings)
    targets = [metrics, *start_pool(processes, tmp_path)]
    job = {"job_name": "shardroot", "static_configs": [{"targets": targets}]}
    config = tmp_path / "prometheus.yml"
    config.write_text(json.dumps({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}))
    flags = [f"--config.file={config}", f"--storage.tsdb.path={tmp_path / 'series'}"]
    processes.start(["prometheus", *flags, f"--web.listen-address={prometheus}"])

    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = {target["expr"] for panel in panels for target in panel["targets"]}
    # A query with a fallback has a value even if its metric is misspelled.
    queries |= set(re.findall(r"shardroot_\w+", DASHBOARD.read_text()))
    assert len(queries) > 40

    with shardroot.Client(node.addr) as client:

        def all_have_data():
            client.commit(shardroot.Commit().put(1, "key", "value"))
            client.get(1, "key")
            queries.difference_update(
                [query for query in queries if any(map(math.isfinite, values(prometheus, query)))]
            )
            return not queries

        try:
            eventually(all_have_data)
        finally:
            assert not queries
