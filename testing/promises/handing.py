"""When a node may say saved: with its reply on the wire, under its identity, in its directory."""

import shutil
from functools import partial
from signal import SIGTERM
from time import monotonic, sleep

from actors import Session
from machine import Node, Rig, wait_until
from quiet import fingerprint, puts
from record import Json
from resources import Contents
from scenarios import Plan, Scenario, Story

from harness.launch import system

SENDS = "writev,sendto,sendmsg"


def hold_replies(rig: Rig, node: Node) -> None:
    """Each of the node's writes to a socket waits 3 s before it starts."""
    assert node.process
    said, pid = rig.home / "strace.log", node.process.pid
    argv = ["strace", "-f", "-o/dev/null", f"-p{pid}", f"-etrace={SENDS}"]
    with said.open("wb") as errors:
        delay = f"-einject={SENDS}:delay_enter=3s"
        rig.cleanup.start([*argv, delay], stderr=errors)
    wait_until("strace", lambda: f"{pid} attached" in said.read_text())


def returned(scenario: Scenario) -> None:
    """Kills a node with slow sockets: when its observer shows a root, then before it can."""
    rig = scenario.rig
    scenario.create()
    (node,) = rig.nodes

    def shown() -> Json:
        return rig.run("observe", "--dir", node.dir)[0]

    def commit_and_kill(mark: str, when: str) -> Json:
        client = Session(rig, "apply", *rig.target(), "--timeout", "15s")
        seq = client.ask(puts([0]))["seq"]
        hold_replies(rig, node)
        began, results = monotonic(), []
        commit = {"ops": [{"op": "put", "shard": 1, "key": "k", "value": mark}]}
        asking = rig.background(lambda: results.append(client.ask(commit)))
        if when == "shown":
            wait_until("the observer", lambda: shown()["seq"] > seq)
        else:
            wait_until("the record", lambda: node.files_with(mark, "commits/*"))
        held_for, root = monotonic() - began, shown()["root"]
        node.stop()
        asking.join()
        node.start()
        scenario.heal()
        return {"shown": root, "result": results[0], "held_for": held_for}

    seen = commit_and_kill("first of two", "shown")
    rig.fact("Observed: a root is shown only once its reply is written", **seen)
    commit_and_kill("second of two", "written")
    for read in ("status", "get --shard 1 k", "prove --shard 1", "watch --from 0 --no-follow"):
        rig.run(*read.split(), *rig.target())
    served = rig.run("dump", *rig.target())[0]["seq"]
    sleep(1.1)  # An observer may lag by a second.
    before = shown()["seq"]
    rig.run("apply", *rig.target(), given=[{"ops": []}])
    sleep(1.1)
    name = "Observed: nothing but a commit returns a root"
    rig.fact(name, before=before, served=served, after=shown()["seq"])


def identities(scenario: Scenario) -> None:
    """Each part of a commit is changed in turn, wherever the receipt is kept by then."""
    rig = scenario.rig
    scenario.create()
    put = {"op": "put", "shard": 0, "key": "k", "value": "v"}
    saved: Json = {"id": {"client": "one", "n": 1}, "ops": [put]}
    others = [saved | {"ops": [put | part]} for part in ({"shard": 1}, {"key": "l"}, {"value": ""})]
    others += [saved | {"ops": ops} for ops in ([], [put, put])]
    others += [saved | {"skip_unchanged": True}]
    others += [saved | {"if": [{"shard": 0, "key": "l", "absent": True}]}]
    receipt, *in_flight = rig.attempt("apply", *rig.target(), given=[saved, *others])[1]
    name = "Once: an identity keeps its commit"
    rig.fact(name, errors={r.get("error") for r in in_flight}, retry=receipt, receipt=receipt)
    for step in (
        scenario.kill_all,
        scenario.compact,
        scenario.clean_restart,
        scenario.emptied_disk,
    ):
        step()
        scenario.heal()
        *results, retry = rig.attempt("apply", *rig.target(), given=[*others, saved])[1]
        rig.fact(name, errors={r.get("error") for r in results}, retry=retry, receipt=receipt)


def directory(scenario: Scenario, how: str) -> None:
    """Takes a running node's directory away, and may put an older copy in its place."""
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[0]
    store.fill(keys=20)
    node.stop(SIGTERM)
    system("cp", "-a", node.dir, node.disk / "copy")
    node.start()
    scenario.heal()
    store.fill(keys=30)
    client = Session(rig, "apply", *rig.target(), "--timeout", "2s")
    client.ask({"ops": [store.put(0, "last", 2)]})
    moved = node.disk / "moved"
    if how == "removed":
        shutil.rmtree(node.dir)
    elif how == "without its commit log":
        shutil.rmtree(node.dir / "commits")
    else:
        node.dir.rename(moved)
    if how == "replaced":
        (node.disk / "copy").rename(node.dir)
    files = fingerprint(rig)
    # These put what is there, since an unknown one may be applied.
    same = [
        {"op": "put", "shard": s, "key": "00000", "value": store.held[s, "00000"]} for s in (0, 1)
    ]
    results = [client.ask({"ops": same}) for _ in range(3)]
    rig.fact("Directory: nothing is saved once it is gone", results=results)
    if how == "replaced":
        sleep(11)  # A checkpoint would be due.
    node.stop(SIGTERM)
    if how == "replaced":
        changed = sorted(files ^ fingerprint(rig))
        rig.fact("Directory: the store in its place is not touched", changed=changed)
    if moved.exists():
        rig.run("apply", "--dir", moved, given=[{"ops": []}])
        store.check("Directory: a moved store is whole", "--dir", moved)


LONE = Plan(1, "folder", 8, "", [])
STORIES: dict[str, Story] = {
    "returned": (returned, LONE),
    "identities": (identities, Plan(3, "folder", 8, "", [])),
    "dir-moved": (partial(directory, how="moved"), LONE),
    "dir-removed": (partial(directory, how="removed"), LONE),
    "dir-replaced": (partial(directory, how="replaced"), LONE),
    "dir-gutted": (partial(directory, how="without its commit log"), LONE),
}
