"""The gateway: its calls, who may make them, and what a bad caller can hold."""

import json
import re
import socket
import ssl
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import quote

import pytest

from conftest import EXAMPLES, SHARDROOT, Cluster, Processes, eventually, run
from gateways import JSON, Gateway, answer, head
from test_grants import pool  # noqa: F401

PUT = {"ops": [{"op": "put", "shard": 1, "key": "k", "value": "v"}]}
RETRY = {**PUT, "id": {"client": "api", "n": 1}}
GET = {"get": {"shard": 1, "key": "k"}}


def post(group, text="hi", lane="c/9"):
    return {"group": group, "ops": [{"op": "append", "lane": lane, "prefix": "m/", "value": text}]}


@pytest.fixture(scope="module")
def pooled(tmp_path_factory):
    with Processes() as processes:
        cluster = Cluster(processes, tmp_path_factory.mktemp("pooled"), 1, "--groups")
        yield cluster, Gateway(processes, cluster.addrs)


@pytest.fixture
def plain(processes, node):
    return Gateway(processes, node.addr, "--memory=16MiB", "--host=gw.example")


def test_each_result_is_that_of_apply(pooled):
    cluster, gateway = pooled
    status, saved = gateway.apply(post("same"))
    assert (status, saved["appended"]) == (200, [f"m/{saved['seq']:020}"])
    key = {"lane": "c/9", "key": saved["appended"][0]}
    for status, request in [
        (200, {"get": key}),
        (200, {"get": {"key_base64": "/w=="}}),
        (200, {"scan": {"lane": "c/9", "prefix": "m/"}}),
        (409, {"if": [{**key, "absent": True}], "ops": [{"op": "delete", **key}]}),
    ]:
        line = json.dumps({"group": "same", **request})
        argv = [SHARDROOT, "apply", "--addr", cluster.addrs]
        printed = subprocess.run(argv, input=line, capture_output=True, text=True).stdout
        assert gateway.call("POST", "/v1/apply", line) == (status, printed)
    assert (
        gateway.apply({"group": "same", "reads": [{"get": key}]})[1]["results"][0]["value"] == "hi"
    )


def test_a_feed_has_a_commit_of_many_windows_and_ends_at_one_that_finds_no_room(plain, node):
    for size in (1 << 20, 7 << 20):
        line = json.dumps({"ops": [{**PUT["ops"][0], "value": "x" * size}]})
        run(SHARDROOT, "apply", "--addr", node.addr, input=line)
        if size < 4 << 20:
            status, [change] = plain.watch("from=0&no_follow")
            assert (status, change["ops"][0]["value"]) == (200, "x" * size)
    last = plain.watch(f"from={quote(change['cursor'])}&no_follow")[1][-1]
    assert last["error"] == "invalid" and "--memory" in last["message"]
    eventually(lambda: plain.metric("held_bytes") < 1 << 20)


def test_a_feed_gives_lines_as_they_come_and_resumes_from_its_cursor(pooled):
    gateway = pooled[1]
    gateway.apply(post("fed", "old"))
    query = "group=fed&lane=c%2F9&lane=c/10&snapshot"
    with closing(gateway.open("GET", "/v1/watch?" + query)) as connection:
        lines = map(json.loads, connection.getresponse())
        assert next(it for it in lines if "key" in it)["value"] == "old"
        gateway.apply(post("fed", "unwanted", "c/11"))
        seq = gateway.apply(post("fed", "new", "c/10"))[1]["seq"]
        assert next(it for it in lines if "ops" in it)["seq"] == seq
        cursor = next(lines)["cursor"]
    eventually(lambda: gateway.metric("feeds") == 0)
    seq = gateway.apply(post("fed"))[1]["seq"]
    status, lines = gateway.watch(f"{query}&no_follow=true&from={quote(cursor)}")
    assert (status, [it["seq"] for it in lines if "ops" in it]) == (200, [seq])
    assert "fed" in {it.get("group") for it in gateway.watch("groups&snapshot&no_follow")[1]}


def test_a_cursor_of_any_length_can_be_posted(pooled):
    gateway = pooled[1]
    cursor = gateway.watch("groups&no_follow")[1][-1]["cursor"]
    seq = gateway.apply(post("posted"))[1]["seq"]
    status, text = gateway.call("POST", "/v1/watch?groups&no_follow", cursor + " " * 100_000, {})
    lines = map(json.loads, text.splitlines())
    assert (status, [it["seq"] for it in lines if "ops" in it]) == (200, [seq])


def test_the_manual_and_the_specification_have_each_op_of_a_feed(pooled):
    gateway, manual = pooled[1], (EXAMPLES.parent / "docs/building/feeds.md").read_text()
    cursor = gateway.watch("group=ops&no_follow")[1][-1]["cursor"]
    ops = [
        {"op": "put", "key": "k", "value_base64": "/w=="},
        {"op": "delete", "key": "k"},
        {"op": "delete_range", "prefix": "🍿", "before_seq": 1},
        {"op": "delete_range", "start": "", "end": None},
        {"op": "expire", "keys": "m/", "before_seq": 1},
    ]
    assert gateway.apply({"group": "ops", "ops": ops})[0] == 200
    lines = gateway.watch(f"group=ops&no_follow&from={quote(cursor)}")[1]
    [fed] = (it["ops"] for it in lines if "ops" in it)
    schemas = json.loads(gateway.call("GET", "/openapi.json")[1])["components"]["schemas"]
    fields = schemas["FeedOp"]["properties"]
    assert len(fed) == len(ops)
    for op in fed:
        assert f'{{"op":"{op["op"]}"' in manual and op["op"] in fields["op"]["enum"]
        assert all(it in fields and f'"{it.removesuffix("_base64")}"' in manual for it in op)


def test_a_plain_partition_is_served_too(plain, node):
    assert plain.apply(PUT, "?partition=0")[0] == 200
    assert plain.apply(GET) == (200, {"value": "v", "version": 1})
    assert plain.apply(GET, "?partition=7")[0] == 400
    assert plain.apply({"get": {"shard": 64, "key": "k"}})[0] == 400
    assert plain.apply(post("no pool"))[0] == 400
    printed = run(SHARDROOT, "watch", "--addr", node.addr, "--from=0", "--no-follow")
    assert plain.watch("from=0&no_follow&shard=1&prefix=k") == (200, [json.loads(printed)])


def test_mistakes_are_named(plain, tmp_path):
    (tmp_path / "cursor").write_text("0")
    for query in [
        f"from=@{tmp_path}/cursor",
        "",
        "from=0&form=1",
        "from=0&from=1",
        "from=0&lane=a",
        "from=0&snapshot",
        "from=0&shard=64",
        "from=9",
        "group=",
        "groups&group=a",
        "groups&shard=1",
        "group=a&from=0",
        "groups=yes",
    ]:
        status, [failure] = plain.watch(query + "&no_follow")
        assert (status, failure["error"]) == (400, "invalid"), query
    for body in [b"", b"[]", b"{", b"\xff", b'{"ops":[]}{"ops":[]}', b'{"ops":[],"iff":[]}']:
        assert plain.apply(body)[0] == 400, body
    assert plain.call("GET", "/v1/apply")[0] == plain.call("PUT", "/v1/watch")[0] == 405
    assert plain.call("POST", "/v1/watch?from=0", "0")[0] == 400
    assert plain.call("GET", "/v2")[0] == 404


def test_an_outage_ends_commits_as_refused_or_unknown_and_readiness(processes, node):
    gateway = Gateway(processes, node.addr, "--timeout=3s", "--metrics=127.0.0.1:0")
    eventually(lambda: gateway.apply(PUT)[0] == 200 and gateway.call("GET", "/readyz")[0] == 200)
    node.stop()
    for request in [PUT, GET]:
        status, failure = gateway.apply(request)
        assert (status, failure["error"]) in {(503, "refused"), (504, "unknown")}
    assert status == 503
    assert [gateway.apply(it, "?partition=0")[0] for it in [PUT, RETRY]] == [503, 504]
    gateway.addr = gateway.ready["metrics"]
    assert [gateway.call("GET", it)[0] for it in ["/livez", "/readyz"]] == [200, 503]
    assert gateway.apply(GET)[0] == 404


def test_a_stopping_gateway_answers_what_it_has_taken_and_ends_its_feeds(plain):
    body = json.dumps(PUT).encode()
    with plain.dial(head(len(body), "Expect: 100-continue")) as raw:
        assert raw.recv(100).startswith(b"HTTP/1.1 100")
        with closing(plain.open("GET", "/v1/watch?from=0")) as connection:
            feed = connection.getresponse()
            plain.process.terminate()
            assert json.load(feed)["error"] == "refused"
        raw.sendall(body)
        assert answer(raw)[0] == 200
    assert plain.process.wait() == 0


def test_no_web_page_can_commit_or_read(plain):
    for headers in [
        {"Origin": "https://page.example"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Host": "rebound.example:7480"},
    ]:
        assert plain.apply(PUT, headers=JSON | headers)[0] == 403
        assert plain.watch("from=0&no_follow", headers=headers)[0] == 403
    for kind in ["text/plain", "application/x-www-form-urlencoded", "text/plain;application/json"]:
        assert plain.apply(PUT, headers={"Content-Type": kind})[0] == 415
    assert plain.apply(PUT, headers={})[0] == 415
    assert plain.call("OPTIONS", "/v1/apply")[0] == 405
    assert plain.apply(GET, headers=JSON | {"Host": "gw.example"}) == (200, {"value": None})


def test_it_stays_on_loopback_without_tls():
    argv = [SHARDROOT, "gateway", "--addr=127.0.0.1:1", "--listen=0.0.0.0:0"]
    assert "--insecure" in subprocess.run(argv, capture_output=True, text=True).stderr


def test_no_caller_gets_more_than_its_certificate_allows(pool, processes, tmp_path):  # noqa: F811
    dir = pool.files("ca")[0].parent
    run(SHARDROOT, "certs", "--dir", dir, "--gateway=127.0.0.1")
    flags = map("--tls-{}={}".format, ["ca", "cert", "key"], pool.files("gateway"))
    gateway = Gateway(processes, pool.addr, *flags)

    def as_(name):
        context = ssl.create_default_context(cafile=dir / "ca.pem")
        context.set_alpn_protocols(["h2", "http/1.1"])
        if name:
            context.load_cert_chain(*pool.files(name)[1:])
        return context

    def letter(to):
        return {**post("acme"), "send": [post(to)]}

    calls = [
        ("write tenant", post("acme")),
        ("write", post("news")),
        ("write", letter("news")),
        ("write", {**post("acme"), "id": {"client": "shared", "n": 1}}),
        ("write read tenant reader", {"group": "news", "get": {"key": "k"}}),
        ("write read tenant", {"group": "acme", "reads": []}),
        ("write read", {"group": "zeta", "scan": {}}),
        ("write read tenant reader", "group=news"),
        ("write read", "group=zeta"),
        ("write read", "groups"),
    ]
    for name in ["write", "read", "tenant", "reader"]:
        for allowed, call in calls:
            if isinstance(call, str):
                status = gateway.watch(call + "&snapshot&no_follow", tls=as_(name))[0]
            else:
                status = gateway.apply(call, tls=as_(name))[0]
            assert status == (200 if name in allowed.split() else 403), (name, call)
    assert gateway.apply(GET, tls=as_("tenant"))[0] == 403
    assert gateway.watch("from=0", tls=as_("tenant"))[0] == 403
    with pytest.raises(OSError):
        gateway.apply(post("acme"), tls=as_(None))


def test_oversized_requests_are_refused_before_they_are_held(plain):
    with plain.dial(head(1 << 40)) as raw:
        assert answer(raw)[0] == 413
    for body in [b" " * (7 << 20), b'{"if":[' + b"{}," * 300_000, b'{"if":[' + b"[]," * 9000]:
        assert plain.apply(body)[0] == 413
    assert plain.call("GET", "/livez", headers={"Long": "x" * (200 << 10)})[0] == 431
    assert plain.apply(PUT)[0] == 200


def test_the_largest_commit_fits_and_a_longer_scan_ends_with_a_cursor(processes, node):
    gateway, value = Gateway(processes, node.addr), "A" * ((8 << 20) // 3 * 4 - 8)
    for keys in ["abcd", "efg"]:
        ops = [{"op": "put", "shard": 2, "key": key, "value_base64": value} for key in keys]
        assert gateway.apply({"ops": ops})[0] == 200
    many = [{"op": "put", "shard": 1, "key": str(n), "value": ""} for n in range(100_000)]
    assert gateway.apply({"ops": many})[0] == 200
    assert len(gateway.apply({"scan": {"shard": 1}})[1]["entries"]) == len(many)
    status, page = gateway.apply({"scan": {"shard": 2}})
    assert (status, page["cursor"]) == (200, "abcdefg"[len(page["entries"])])


def test_slow_callers_hold_bounded_memory_and_are_told_so(plain):
    with ExitStack() as stack:
        headless = stack.enter_context(plain.dial(b"POST /v1/apply HTTP/1.1\r\nHo"))
        promised = stack.enter_context(plain.dial(head(60 << 20)))
        sent = head(300_000) + b" " * 299_999
        uploads = [stack.enter_context(plain.dial(sent)) for _ in range(30)]
        assert plain.metric("held_bytes") <= plain.metric("memory_bytes")
        assert plain.apply(PUT)[0] == 200
        answers = {(status, it["error"]) for status, it in map(answer, uploads)}
        assert answers == {(408, "unknown"), (504, "unknown")}
        assert answer(headless)[0] == answer(promised)[0] == 408
    eventually(lambda: plain.metric("held_bytes") < 200_000)


def test_a_body_that_breaks_off_may_be_a_retry(plain):
    with plain.dial(head(100, "Idempotency-Key: k") + b'{"group":"g","ops":[') as raw:
        raw.shutdown(socket.SHUT_WR)
        status, result = answer(raw)
    assert (status, result["error"]) == (408, "unknown")


def test_connections_beyond_the_limit_are_told_so(plain):
    with ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(plain.dial())
        assert [plain.apply(it)[0] for it in [PUT, GET, RETRY]] == [429, 429, 504]
        assert plain.apply(PUT, key="k")[0] == 504
        assert plain.call("GET", "/livez")[0] == 200
    eventually(lambda: plain.apply(PUT)[0] == 200)


def test_the_specification_has_each_field_that_the_parser_takes(plain):
    specification = json.loads(plain.call("GET", "/openapi.json")[1])
    schemas, odd = specification["components"]["schemas"], {"?": 1}
    for name, request in {
        "Request": odd,
        "Op": {"ops": [odd]},
        "Part": {"ops": [{"key_parts": [odd]}]},
        "Condition": {"if": [odd]},
        "Identity": {"id": odd},
        "Letter": {"send": [odd]},
        "Get": {"get": odd},
        "Scan": {"scan": odd},
    }.items():
        expected = plain.apply(request)[1]["message"].split("expected")[1]
        assert set(re.findall("`(.*?)`", expected)) == set(schemas[name]["properties"]), name
    for parameter in specification["paths"]["/v1/watch"]["get"]["parameters"]:
        [failure] = plain.watch(f"{parameter['name']}=1&unknown&unknown")[1]
        assert "no parameter" not in failure["message"] or "`unknown`" in failure["message"]


def test_dumps_snapshots_and_range_deletes_are_audited(pooled):
    cluster, gateway = pooled

    def logged(text):
        logs = (Path(it["dir"]).with_suffix(".log").read_text() for it in cluster.nodes.values())
        return sum(text in line and "audit" in line for log in logs for line in log.splitlines())

    def wipe(**bounds):
        return {"op": "delete_range", "lane": "c/9", **bounds}

    run(SHARDROOT, "dump", "--addr", cluster.addrs, "--group=audited")
    gateway.watch("group=audited&lane=c/9&snapshot&no_follow")
    flood = [wipe(prefix="m/")] * 150 + [wipe(start="", end=None)]
    letter = {"group": "other", "ops": [wipe(start="", end=None)]}
    assert gateway.apply({"group": "audited", "ops": flood, "send": [letter]})[0] == 200
    rule = {"op": "set_retention", "keys": "r" * 64 + "/secret/", "after": "1d"}
    assert gateway.apply({"group": "audited", "ops": [rule]})[0] == 200
    for text in [
        "dump of group 'audited'",
        "snapshot of group 'audited', lane 'c/9'",
        "delete_range from 'm/' to 'm0' in group 'audited', lane 'c/9'",
        "delete_range from '' to the end in group 'audited'",
        "delete_range from '' to the end in group 'other'",
        f"expire {'r' * 64}... after 86400s in group audited",
    ]:
        eventually(lambda text=text: logged(text))
    eventually(
        lambda: gateway.apply({"group": "audited", "ops": flood}) and logged("more range del")
    )
