"""A connection that has been silent "is closed at its first such commit", and "the client sends that again on a new
connection" (direct-calls.md). So keyed commits work after a quiet spell (Q128, Q160).

A pool of six partitions has TLS, and a gateway. There is no fault. Each partition is read once, and then only one is used
for 35 s. Then each gets a commit with an `Idempotency-Key`, which is tried three times, and one without. All must be saved.
With `control` there is no TLS.
"""

import http.client
import itertools
import json
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import tls_flags

from rig import (
    BIN,
    TMP,
    await_listening,
    endpoint,
    free_addrs,
    need,
    next_line,
    run,
    spawn,
    system,
    verdict,
)

from harness.launch import topology

COUNT, has_tls, certs = 6, "control" not in sys.argv, TMP / "certs"
system(BIN, "certs", "--dir", certs)
system(BIN, "certs", "--dir", certs, "--gateway", "127.0.0.1")


def tls(name):
    return tls_flags(certs, name) if has_tls else ()


addrs = free_addrs(COUNT + 3)
for n, addr in enumerate(addrs):
    spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        addr,
        "--memory",
        "32MiB",
        *tls("peer"),
    )
await_listening(*addrs)
(TMP / "t.toml").write_text(
    topology({"z": addrs[:COUNT]}, cluster="c", replicas=1, shards=8, catalogue=addrs[COUNT:])
)
run("cluster", "init", TMP / "t.toml", "--groups", *tls("admin"))
at, groups = ("--addr", addrs[0]), {}
for name in itertools.takewhile(lambda _: len(groups) < COUNT, (f"g{n}" for n in range(500))):
    groups.setdefault(run("locate", *at, "--group", name, *tls("admin"))[0]["partition"], name)
gateway = spawn(
    "gateway", *at, "--listen", "127.0.0.1:0", "--timeout=5s", *tls("gateway"), stdout=-1
)
where = endpoint(next_line(gateway)["addr"])
context = ssl.create_default_context(cafile=certs / "ca.pem")
context.load_cert_chain(certs / "admin.pem", certs / "admin.key")


def ask(group, request, key=None):
    connection = (
        http.client.HTTPSConnection(*where, context=context)
        if has_tls
        else http.client.HTTPConnection(*where)
    )
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    connection.request("POST", "/v1/apply", json.dumps({"group": group, **request}), headers)
    answer = connection.getresponse()
    return answer.status, json.load(answer).get("message", "")


GET, ADD = {"get": {"key": "n"}}, {"ops": [{"op": "add", "key": "n", "by": 1}]}
for partition in sorted(groups):
    need(ask(groups[partition], GET)[0] == 200, "a read failed")
for _ in range(35):
    need(ask(groups[COUNT - 1], GET)[0] == 200, "a read failed")
    time.sleep(1)


def commit(partition):
    return [ask(groups[partition], ADD, key) for key in ("one", "one", "one", None)]


answers = list(ThreadPoolExecutor(COUNT).map(commit, range(COUNT)))
failed = [it for each in answers for it in each if it[0] != 200]
verdict(
    not failed,
    f"by partition, the statuses are {[[it[0] for it in each] for each in answers]}. {failed[:1]}",
)
