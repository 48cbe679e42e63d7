"""More commits than a partition can save, from the Rust client in `bench`, which sheds some."""

import json

from actors import Session
from machine import wait_until
from record import TAGS
from scenarios import SMALL, Plan, Scenario, Story

# Seconds, and commits in each. The slow syncs allow far fewer than the first rate.
STORM, EASE, CALM = (12, 15_000), (15, 20), (3, 20)


def run(scenario: Scenario) -> None:
    """Each commit appends its number, so the contents say which were applied, and in what order."""
    rig, times, start = scenario.rig, [], 0
    scenario.create()
    for seconds, rate in (STORM, EASE, CALM):
        times += [start * 10**6 + n * 10**6 // rate for n in range(seconds * rate)]
        start += seconds
    with (trace := rig.home / "trace.jsonl").open("w") as file:
        for number, at in enumerate(times):
            shard = rig.random.randrange(scenario.plan.shards)
            op = {"op": "append", "shard": shard, "prefix": TAGS, "value": f"{number:0500}"}
            print(json.dumps({"at_us": at, "ops": [op]}), file=file)
    bench = Session(rig, "bench", *rig.target(), "--trace", trace, "--timeout", "5m")
    if scenario.plan.replicas == 3:  # Commits that were sent go back to the client's queue.
        wait_until("a refusal", lambda: any(line["errors"] for line in bench.lines))
        leader = scenario.by_role()[0]
        leader.stop()
        leader.start()
    bench.reader.join(300)
    result = bench.lines[-1]
    entries = rig.run("dump", *rig.target())[1:]
    applied = [int(entry["value"]) for entry in sorted(entries, key=lambda entry: entry["key"])]
    calm = list(range(len(times) - CALM[0] * CALM[1], len(times)))
    counts = {"saved": result["commits"], "refused": result["errors"], "wrong": result["wrong"]}
    rig.fact("Refused: a shed commit never appears", sent=len(times), found=len(applied), **counts)
    rig.fact("Commits: shedding keeps their order", applied=applied)
    rig.fact("Refused: shedding stops with the load", found=applied[-len(calm) :], expected=calm)


def plan(replicas: int) -> Plan:
    return Plan(replicas, "folder", 16, SMALL, [], fsync_delay=0.2)


STORIES: dict[str, Story] = {"overload-lone": (run, plan(1)), "overload-three": (run, plan(3))}
