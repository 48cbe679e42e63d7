"""A certificate that is limited to some groups, through the client and through plain gRPC."""

import json
from importlib import import_module
from pkgutil import iter_modules
from secrets import token_hex
from types import SimpleNamespace

import grpc
import pytest
from google.protobuf.message_factory import GetMessageClass

from conftest import DIRECT, SHARDROOT, Processes, example, free_addr, run
from shardroot import Client, Commit, Denied, Identity, Tls, v1
from shardroot.v1.groups_pb2 import RangeList
from shardroot.v1.node_pb2 import NodeInfo

FILES = [import_module(f"shardroot.v1.{it.name}").DESCRIPTOR for it in iter_modules(v1.__path__)]
CALLS = {
    f"{service.name}/{method.name}": GetMessageClass(method.input_type)
    for file in FILES
    for service in file.services_by_name.values()
    for method in service.methods
}
ABOUT_ROUTES = {"Store/Locate", "Store/Map", "Groups/Routes", "Groups/Ranges"}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    """Its certificate `tenant` may write acme and read news."""
    dir, addrs = tmp_path_factory.mktemp("pool"), [free_addr() for _ in range(4)]
    run(SHARDROOT, "certs", "--dir", dir)
    run(SHARDROOT, "certs", "--dir", dir, "--name=tenant", "--write=acme", "--read=news")
    run(SHARDROOT, "certs", "--dir", dir, "--name=reader", "--read=news")

    def files(name):
        return [dir / it for it in ["ca.pem", f"{name}.pem", f"{name}.key"]]

    def flags(name):
        return map("--tls-{}={}".format, ["ca", "cert", "key"], files(name))

    (dir / "topology").write_text(
        f'cluster = "c"\nreplicas = 1\nshards = 16\ncatalogue = {json.dumps(addrs[1:])}\n'
        f'zones.only = ["{addrs[0]}"]'
    )
    with Processes() as processes:
        for addr in addrs:
            serve = [SHARDROOT, "serve", "--cluster=c", "--dir", dir / addr, "--listen", addr]
            processes.start([*serve, *flags("peer")])
        run(SHARDROOT, "cluster", "init", "--groups", dir / "topology", *flags("admin"))
        yield SimpleNamespace(addr=addrs[0], plain=addrs[1], files=files)


def test_a_caller_who_is_no_admin_erases_nothing(pool):
    flags = map("--tls-{}={}".format, ["ca", "cert", "key"], pool.files("write"))
    with Client(pool.addr, tls=Tls(*pool.files("write"))) as client:
        group = client.group("kept")
        group.commit(Commit().put("c", "k", "stays"))
        with pytest.raises(Denied):
            group.erase()
        with pytest.raises(RuntimeError, match="admin"):
            run(SHARDROOT, "erase", "--addr", pool.addr, "--group", "kept", *flags)
        assert group.get("c", "k")


def requests_of(name):
    """For each call that takes a group, a request of the one with this name."""
    group = None if name is None else {"name": name}
    header, get = {"group": group}, {"get": {"key": b"k"}}
    commit = {"group": group, "ops": [{"delete": {"key": b"none"}}]}
    look = {"group": group, "positions": "000000000000-ffffffffffff"}
    fields = {
        "Store/Commit": {"commit": commit},
        "Store/CommitStream": {"commits": [commit]},
        "Store/Get": {"header": header, **get},
        "Store/Scan": {"header": header, "scan": {}},
        "Store/Read": {"header": header, "reads": [get]},
        "Store/ReadStream": {"queries": [{"group": group, "reads": [get]}]},
        "Store/SeqAt": {"header": header, "age_micros": 1},
        "Store/Watch": {"cursor": "0", "pool": {"group": group}},
        "Groups/Dump": {"group": group},
        "Groups/List": {"group": group},
        "Feeds/Look": look,
        "Feeds/Snapshot": look,
    }
    return {call: CALLS[call](**it).SerializeToString() for call, it in fields.items()}


def allowed(pool, messages, who="tenant", addr=None):
    """The calls that the tenant is not denied. Each of those must succeed."""
    ca, cert, key = (it.read_bytes() for it in pool.files(who))
    credentials, passed = grpc.ssl_channel_credentials(ca, key, cert), set()
    with grpc.secure_channel(addr or pool.addr, credentials, DIRECT) as channel:
        for call, message in messages.items():
            try:
                next(channel.unary_stream(f"/shardroot.v1.{call}")(message, timeout=60))
                passed.add(call)
            except grpc.RpcError as error:
                assert error.code() == grpc.StatusCode.PERMISSION_DENIED, call
    return passed


def test_a_node_denies_every_call_that_does_not_stay_in_the_granted_groups(pool):
    own, other = requests_of(b"acme"), requests_of(b"zeta")
    assert allowed(pool, own) == own.keys()
    assert allowed(pool, requests_of(b"news")) == {it for it in own if "Commit" not in it}
    assert allowed(pool, dict.fromkeys(CALLS, b"") | requests_of(None)) == ABOUT_ROUTES
    assert allowed(pool, other) == allowed(pool, requests_of(b"")) == set()
    for to, passes in (b"acme", True), (b"news", False):
        commit = {"group": {"name": b"acme"}, "send": [{"group": {"name": to}}]}
        sending = {"Store/Commit": CALLS["Store/Commit"](commit=commit).SerializeToString()}
        assert bool(allowed(pool, sending)) == passes
    # Messages that are joined merge their fields.
    for first, second in (own, other), (other, own):
        assert allowed(pool, {call: first[call] + second[call] for call in own}) == set()


def test_only_a_writer_may_spend_a_number_and_only_in_the_pool(pool):
    def hollow(name):
        request = CALLS["Store/Commit"](commit={"id": {"client": name, "number": 9, "since": 0}})
        return request.SerializeToString()

    # Other callers may choose this name, so a limited certificate cannot spend its numbers.
    with pytest.raises(AssertionError) as refused:
        allowed(pool, {"Store/Commit": hollow(b"api")})
    assert refused.value.__context__.code() == grpc.StatusCode.INVALID_ARGUMENT
    messages = dict.fromkeys(["Store/Commit", "Store/CommitStream"], hollow(b"5e" * 12))
    assert allowed(pool, messages) == messages.keys()
    assert allowed(pool, messages, "reader") == allowed(pool, messages, addr=pool.plain) == set()


def test_the_example_runs_over_tls(pool):
    tour = run(*example("lanternpost.py", "--addr", pool.addr, "--tls", *pool.files("write")))
    assert "max has 3 unread" in tour


def test_a_client_uses_its_own_groups_and_no_other(pool):
    with Client(pool.addr, tls=Tls(*pool.files("tenant"))) as client:
        acme, news, zeta = map(client.group, ["acme", "news", "zeta"])
        acme.commit(put := Commit().put("", "k", "v"))
        assert (acme.get("", "k").value, news.get("", "k")) == (b"v", None)
        first = next(it.events[0] for it in acme.follow(lanes=[""], snapshot=True) if it.events)
        assert first.entries[0].value == b"v"
        for denied in [
            lambda: news.commit(put),
            lambda: acme.commit(Commit().send("news", put)),
            lambda: zeta.get("", "k"),
            lambda: [it for it in zeta.follow() if it.caught_up and pytest.fail()],
            lambda: [it for it in client.follow(snapshot=True) if it.caught_up and pytest.fail()],
            lambda: client.get(1, "k"),
        ]:
            with pytest.raises(Denied):
                denied()


def test_a_limited_certificate_uses_up_no_numbers_of_another_group(pool):
    pay, high = Commit().add("", "paid", 1), Identity("api", 2**62)
    tenant, service = (Client(pool.addr, tls=Tls(*pool.files(it))) for it in ("tenant", "admin"))
    with tenant, service:
        receipt = tenant.group("acme").commit(pay, high)
        for number in range(1, 50):
            service.group(f"other-{number}").commit(pay, Identity("api", number))
        # Either kind of certificate finds what the other has saved.
        assert service.group("acme").commit(pay, high) == receipt
        receipt = service.group("acme").commit(pay, Identity("bot", 1))
        assert tenant.group("acme").commit(pay, Identity("bot", 1)) == receipt


def call(pool, name, **fields):
    ca, cert, key = (it.read_bytes() for it in pool.files("tenant"))
    with grpc.secure_channel(pool.addr, grpc.ssl_channel_credentials(ca, key, cert), DIRECT) as to:
        return to.unary_unary(f"/shardroot.v1.{name}")(CALLS[name](**fields).SerializeToString())


def test_a_limited_certificate_leaves_no_lasting_name_outside_its_share(pool):
    node = NodeInfo.FromString(call(pool, "Store/Locate"))
    put = {"group": {"name": b"acme"}, "ops": [{"put": {"key": b"k"}}]}
    for commit, born in (put, {"born": node.fence}), ({}, {}):

        def send(commit=commit, born=born, **since):
            id = {"client": token_hex(12).encode(), "number": 1, **born, **since}
            header = {"seen_seq": node.head.seq}
            call(pool, "Store/Commit", header=header, commit={"id": id, **commit})

        for unproven in {}, {"since": 2**60}:
            with pytest.raises(grpc.RpcError, match="must send `since`"):
                send(**unproven)
        send(since=node.head.seq)


def test_a_limited_certificate_is_told_no_sizes(pool):
    with Client(pool.addr, tls=Tls(*pool.files("write"))) as client:
        client.group("large").commit(Commit().put("", "k", token_hex(10_000)))
    ranges = RangeList.FromString(call(pool, "Groups/Ranges", sizes=True)).ranges
    assert ranges and not any(it.bytes for it in ranges)
    for who, is_told in ("tenant", False), ("read", True):
        flags = map("--tls-{}={}".format, ["ca", "cert", "key"], pool.files(who))
        assert ('"bytes"' in run(SHARDROOT, "ranges", "--addr", pool.addr, *flags)) == is_told


def test_a_limited_certificate_makes_identities_for_its_own_group(pool):
    with Client(pool.addr, tls=Tls(*pool.files("tenant"))) as client:
        acme, once = client.group("acme"), Commit().if_absent("", "once").put("", "once", "")
        identity = acme.identity("maker", 1)
        assert acme.commit(once, identity) == acme.commit(once, identity)


def test_a_request_with_no_group_is_denied_before_it_can_end_a_shared_stream(pool):
    # No node is there to say so.
    with Client(free_addr(), tls=Tls(*pool.files("tenant")), timeout=5) as client:
        for mistake in lambda: client.get(0, "k"), lambda: client.commit(Commit().put(0, "k", "")):
            with pytest.raises(Denied, match="name one of them"):
                mistake()
