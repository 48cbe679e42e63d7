"""`erase` reaches a copy that is down, beside a node of SHARDROOT_PREVIOUS and after the upgrade."""

import os

from pools import Pool

import rig
from rig import call, need, run, stop, verdict, within

NEW, OLD = rig.BIN, os.environ.get("SHARDROOT_PREVIOUS", "")
need(OLD, "SHARDROOT_PREVIOUS is not set")


def settle():
    need(within(60, lambda: call("get", *pool.at, "--group", "g", "k").returncode == 0), "no reads")

    def roles():
        return sorted(it["role"] for it in run("status", *pool.at)[0]["nodes"])

    need(within(60, lambda: roles() == ["follower", "follower", "leader"]), "a copy is away")


def restart(node, binary):
    stop(pool.children[node])
    rig.BIN = binary
    pool.start(node)
    rig.BIN = NEW
    settle()


def plant():
    secret = os.urandom(16).hex()
    run("put", *pool.at, "--group", "acme", "k", secret)
    run("compact", *pool.at, "--group", "acme")
    need(len(tables_with(secret)) == 3, "not every copy has it in a table")
    return secret


def tables_with(secret):
    files = [it for folder in pool.dirs[:3] for it in folder.glob("tables/*")]
    try:
        return [it for it in files if secret.encode() in it.read_bytes()]
    except FileNotFoundError:
        return tables_with(secret)


def erase_without(node):
    stop(pool.children[node])
    erased = call("erase", *pool.at, "--group", "acme")
    pool.start(node)
    settle()
    return erased


rig.BIN = OLD
pool = Pool(partitions=1, replicas=3).form()
rig.BIN = NEW
for node in (3, 4, 5, 0, 1):
    restart(node, NEW)

secret = plant()
if (erased := erase_without(0)).returncode:
    verdict(False, f"beside the last release, erase fails: {erased.stderr}")
if not within(30, lambda: not tables_with(secret)):
    verdict(False, f"beside the last release, the value stays in {tables_with(secret)}")

restart(2, NEW)
need(within(60, lambda: '"level":5' not in call("cluster", "status", *pool.at).stdout), "no rise")
secret = plant()
erased = erase_without(0)
is_gone = within(30, lambda: not tables_with(secret))
verdict(erased.returncode == 0 and is_gone, f"erase exits {erased.returncode}; gone: {is_gone}")
