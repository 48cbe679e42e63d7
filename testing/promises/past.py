"""Going back: to the last saved commit after a torn one, and to a time of day from backups."""

import json
import shutil
from datetime import UTC, datetime
from functools import partial
from math import ceil
from signal import SIGTERM
from time import sleep, time

from machine import Node, end, tell, wait_until
from record import Json, digest
from resources import Contents, entries_of
from scenarios import MIXED, PLAIN, Plan, Scenario, Story

from harness.launch import system

MARK = "a commit that was torn"


def log_sizes(node: Node) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in node.dir.glob("logs/*")}


def torn(scenario: Scenario, then_power_loss: bool) -> None:
    """Kills a node that has 300 commits in flight, while their parts wait for a slow sync."""
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[0]
    store.commit([store.put(shard, "kept", 100) for shard in range(32)])
    root = node.gauges()["root"]
    node.stop(SIGTERM)
    sizes, flags = log_sizes(node), node.flags
    node.flags = [*scenario.plan.flags.split(), "--fsync-delay", "3s"]
    node.start()
    scenario.heal()
    client = rig.spawn("apply", "apply", *rig.target())
    for n in range(300):  # Half of the shards have no file yet. With a carry limit, one is above.
        parts = {n % 32: MARK * 100, 32 + n % 32: MARK * 100, (n + 1) % 32: MARK}
        ops = [{"op": "put", "shard": s, "key": "kept", "value": v} for s, v in parts.items()]
        tell(client, json.dumps({"ops": ops}) + "\n")
    wait_until("a new shard's log", lambda: log_sizes(node).keys() - sizes.keys())
    sleep(0.3)
    node.stop()
    end(client)
    written, node.flags = len(node.files_with(MARK)), flags
    if then_power_loss:  # The torn bytes are on the disk, and their removal must be too.
        system("sync", "--file-system", node.dir)
        node.start()
        scenario.heal()
        scenario.power_loss()
    else:
        node.start()
    scenario.heal()
    rig.fact(
        "Whole: recovery removes a torn commit's bytes and files",
        torn=written,
        left=node.files_with(MARK),
        same_root=node.gauges()["root"] == root,
        logs=log_sizes(node),
        expected=sizes,
    )


def restore_at(scenario: Scenario) -> None:
    """Commits ten times a second, with backups between, and then restores to every second."""
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[0]
    place, scratch = rig.home / "backups", rig.home / "restored"
    sent, saved, states = [0.0], [0.0], {}

    def write_and_back_up(seconds: float, *flags: str) -> float:
        deadline = time() + seconds
        while time() < deadline:
            commit = {"ops": [store.put(len(sent) % 4, f"k/{len(sent) % 23}", 40)]}
            sent.append(time())
            receipt = rig.run("apply", *rig.target(), given=[commit])[0]
            saved.append(time())
            states[receipt["seq"]] = receipt["root"], digest(store.entries())
            sleep(0.1)
        sleep(1.1)  # An observer may lag by a second.
        rig.run("backup", "--dir", node.dir, "--to", place, *flags)
        return time()

    def restore(at: int) -> tuple[str, list[Json]]:
        shutil.rmtree(scratch, ignore_errors=True)
        date = datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%d %H:%M:%S")
        return rig.attempt("restore", "--from", place, "--dir", scratch, "--at", date)

    write_and_back_up(4)
    rig.run("compact", *rig.target())
    write_and_back_up(4)
    scenario.kill_all()
    scenario.heal()
    covered = write_and_back_up(4)
    write_and_back_up(6, "--skip-history")
    for at in range(ceil(saved[1]) + 1, int(covered)):
        complaint, _ = restore(at)
        dump = [{"seq": -1, "root": complaint}] if complaint else rig.run("dump", "--dir", scratch)
        rig.fact(
            "Backup: a time gives a root saved by then",
            seq=dump[0]["seq"],
            earliest=sum(when < at - 1 for when in saved[1:]),
            latest=sum(when <= at for when in sent[1:]),
            found=(dump[0]["root"], digest(entries_of(dump))),
            expected=states.get(dump[0]["seq"]),
        )
    complaint, output = restore(int(covered) + 4)
    rig.fact("Backup: a time in a gap is an error", complaint=complaint, output=output)


STORIES: dict[str, Story] = {
    "torn": (partial(torn, then_power_loss=False), Plan(1, "folder", 64, PLAIN, [])),
    "torn-power": (partial(torn, then_power_loss=True), Plan(1, "ext4", 64, MIXED, [])),
    "restore-at": (restore_at, Plan(1, "folder", 4, "", [])),
}
