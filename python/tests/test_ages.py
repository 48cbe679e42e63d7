"""A group's keys keep their ages through loads, moves and dumps, and rules go by those."""

import json
import subprocess

import pytest

from conftest import SHARDROOT, Cluster, Processes, eventually, run
from shardroot import Client, Commit, Scan

DAY = 86_400
AGES = {"m/1": 40 * DAY, "m/2": 20 * DAY, "m/3": 0, "m/4": 41 * DAY, "title": 50 * DAY}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Processes() as processes:
        yield Cluster(processes, tmp_path_factory.mktemp("pool"), 2, "--groups")


def cli(pool, *args, **options):
    return lines(run(SHARDROOT, *args, "--addr", pool.addrs, **options))


def lines(printed):
    return [json.loads(line) for line in printed.splitlines()]


def load(pool, name, ages=AGES):
    entries = [{"lane": "c", "key": key, "value": "", "age_s": age} for key, age in ages.items()]
    cli(pool, "load", "--group", name, input="\n".join(map(json.dumps, entries)))


def keys(pool, name):
    with Client(pool.addrs) as client:
        return [it.key.decode() for it in client.group(name).scan(Scan("c", limit=9)).entries]


def assert_kept(dump):
    found = {it["key"]: it["age_s"] for it in dump[1:]}
    assert found.keys() == AGES.keys()
    assert all(0.94 * age <= found[key] <= age + 600 for key, age in AGES.items()), found


def test_a_rule_expires_the_loaded_keys_that_are_old_enough_and_no_others(pool):
    load(pool, "imported")
    with Client(pool.addrs) as client:
        client.group("imported").commit(Commit().put("c", "m/4", "written again"))
    to = str(1 - cli(pool, "locate", "--group", "imported")[0]["partition"])
    cli(pool, "cluster", "move", "--group", "imported", "--to", to)
    cli(pool, "retention", "set", "--group", "imported", "--keys", "m/", "--after", "30d")
    eventually(lambda: "m/1" not in keys(pool, "imported"))
    assert keys(pool, "imported") == ["m/2", "m/3", "m/4", "title"]
    # A later load is due at once, and so is what a shorter rule reaches.
    load(pool, "imported", {f"m/0/{n:04}": (31 + n % 300) * DAY for n in range(3000)})
    cli(pool, "retention", "set", "--group", "imported", "--keys", "title", "--after", "45d")
    eventually(lambda: keys(pool, "imported") == ["m/2", "m/3", "m/4"])


def test_a_load_gives_no_older_age_to_a_key_that_was_written_again(pool):
    with Client(pool.addrs) as client:
        client.group("renewed").commit(Commit().put("c", "m/1", ""))
    load(pool, "renewed")
    found = {it["key"]: it["age_s"] for it in cli(pool, "dump", "--group", "renewed", "--ages")[1:]}
    assert found["m/1"] < DAY < found["m/2"]


def test_a_load_that_is_run_again_keeps_the_lower_age_of_each_key(pool):
    def ages():
        return {it["key"]: it["age_s"] for it in cli(pool, "dump", "--group=again", "--ages")[1:]}

    load(pool, "again")
    load(pool, "again")
    assert_kept(cli(pool, "dump", "--group=again", "--ages"))
    # One commit would take all three, but only the first is as old as this says.
    with Client(pool.addrs) as client:
        client.group("again").commit(Commit().put("c", "m/4", ""))
    load(pool, "again", dict.fromkeys(["title", "m/2", "m/4", "new"], 30 * DAY))
    days = {key: round(age / DAY) for key, age in ages().items()}
    assert days == {"title": 30, "m/1": 40, "m/2": 20, "m/3": 0, "m/4": 0, "new": 30}


def test_the_pools_rules_reach_them_too_and_a_group_lists_those(pool):
    load(pool, "shared", {"old/1": 9 * DAY, "old/2": DAY})
    cli(pool, "retention", "set", "--group", "shared", "--keys", "old/", "--after", "10y")
    cli(pool, "retention", "set", "--groups", "--keys", "old/", "--after", "7d")
    try:
        assert cli(pool, "retention", "list", "--group", "shared") == [
            {"keys": "old/", "after": "10years"},
            {"keys": "old/", "after": "7days", "groups": True},
        ]
        eventually(lambda: keys(pool, "shared") == ["old/2"])
    finally:
        cli(pool, "retention", "remove", "--groups", "--keys", "old/")


def test_every_dump_has_the_ages_where_a_rule_holds_so_a_restore_keeps_them(pool, tmp_path):
    load(pool, "kept")
    assert not any("age_s" in it for it in cli(pool, "dump", "--group", "kept"))
    cli(pool, "retention", "set", "--group", "kept", "--keys", "m/", "--after", "1y")
    [where] = cli(pool, "locate", "--group", "kept")
    folder = next(it["dir"] for it in pool.nodes.values() if it["partition"] == where["partition"])
    cli(pool, "backup", "--dir", folder, "--to", tmp_path / "backup")
    saved = run(SHARDROOT, "dump", "--from", tmp_path / "backup", "--group", "kept")
    assert_kept(lines(saved))
    assert_kept(cli(pool, "dump", "--group", "kept", "--dir", folder))
    cli(pool, "erase", "--group", "kept")
    cli(pool, "load", "--group", "kept", input=saved)
    assert_kept(cli(pool, "dump", "--group", "kept"))


def test_a_backdate_ages_nothing_but_the_puts_that_it_spans(pool):
    backdate = {"op": "backdate", "lane": "c", "first": "a", "last": "b", "age": "9d"}
    for other in ({"op": "put", "key": "c"}, {"op": "append", "prefix": "a"}):
        line = json.dumps({"ops": [other | {"lane": "c", "value": ""}, backdate]})
        apply = [SHARDROOT, "apply", "--addr", pool.addrs, "--group", "spanned"]
        [answer] = lines(subprocess.run(apply, input=line, capture_output=True, text=True).stdout)
        assert answer["error"] == "invalid"


def test_a_directory_takes_only_its_own_clusters_address(pool, node):
    get = [SHARDROOT, "status", "--dir", node.dir, "--addr"]
    assert not lines(run(*get, node.addr))[0]["stale"]
    with pytest.raises(RuntimeError, match="another store"):
        run(*get, pool.addrs)
    with pytest.raises(RuntimeError, match="cannot be used with"):
        run(SHARDROOT, "put", "--dir", node.dir, "--addr", node.addr, "--shard", "0", "k", "v")


def test_a_loaded_key_has_both_its_age_and_its_timer(pool):
    line = {"lane": "c", "key": "k", "value": "", "age_s": DAY, "expire_after": "1h"}
    cli(pool, "load", "--group", "both", input=json.dumps(line))
    [_, timer, key] = cli(pool, "dump", "--group", "both", "--ages")
    assert "expire_after" in timer and key["age_s"] >= 0.94 * DAY
