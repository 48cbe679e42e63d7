"""What the facts that stories record must say, and for each rule some lies that it must catch."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

from model import proven_root
from record import DAY, MIB, Json, Tally


@dataclass
class Rule:
    holds: Callable[[Json], object]
    lies: list[Json | Callable[[Json], Json]]  # Each is laid over a true fact.


def same(field: str) -> Rule:
    return Rule(lambda f: f[field] == f["expected"], [{field: "forged"}])


def is_whole(f: Json) -> bool:
    return not f["complaint"] and f["contents"] == f["expected"]


def fails_with(text: str) -> Rule:
    return Rule(
        lambda f: text in f["complaint"] and not f["output"],
        [{"complaint": ""}, {"complaint": "exit 1: no node answered"}, {"output": [{"seq": 1}]}],
    )


WHOLE = Rule(is_whole, [{"complaint": "exit 1"}, {"contents": "forged"}])
ERROR = Rule(
    lambda f: "error" in f["result"] and f["result"]["error"] != "conflict",
    [{"result": {"seq": 1}}, {"result": {"value": None}}, {"result": {"error": "conflict"}}],
)
# The manual merges a shard at 20% garbage, or at 42% under load, and finds that out by sampling.
AT_REST = Rule(lambda f: f["after"] <= 1.5 * f["live"], [{"after": 20 * MIB}])
UNDER_LOAD = Rule(lambda f: f["after"] <= 2 * f["live"], [{"after": 20 * MIB}])

NONE_BOOKED = Rule(lambda f: not f["booked"], [{"booked": 256 * 1024}])


def each_answer(forge: Callable[[list[Json]], list[Json]]) -> Callable[[Json], Json]:
    return lambda f: {"answers": [forge(answer) for answer in f["answers"]]}


SCANS = Rule(
    lambda f: f["tables"] and f["answers"] == f["expected"],
    [
        each_answer(lambda entries: entries[1:]),
        each_answer(lambda entries: entries[:-1]),
        each_answer(lambda entries: entries[::-1]),
        each_answer(lambda entries: [entry | {"version": 1} for entry in entries]),
        {"tables": 0},
    ],
)

NO_FAILURES = Rule(lambda f: not f["failures"], [{"failures": [{"error": "refused"}]}])
AGREE = Rule(
    lambda f: f["found"] and f["found"] == f["expected"], [{"found": "forged"}, {"expected": ""}]
)

RULES = {
    "Observed: a root is shown only once its reply is written": Rule(
        lambda f: f["shown"] == f["result"].get("root") and f["held_for"] > 1,
        [{"result": {"error": "unknown"}}, {"held_for": 0}],
    ),
    "Observed: nothing but a commit returns a root": Rule(
        lambda f: f["before"] < f["served"] == f["after"],
        [lambda f: {"before": f["served"]}, lambda f: {"after": f["before"]}],
    ),
    "Once: an identity keeps its commit": Rule(
        lambda f: f["errors"] == {"invalid"} and f["retry"] == f["receipt"],
        [{"errors": {"invalid", None}}, {"retry": {"error": "invalid"}}],
    ),
    "Directory: nothing is saved once it is gone": Rule(
        lambda f: (
            f["results"] and all(r.get("error") in ("refused", "unknown") for r in f["results"])
        ),
        [{"results": [{"seq": 2}]}, {"results": []}],
    ),
    "Directory: the store in its place is not touched": Rule(
        lambda f: not f["changed"], [{"changed": ["commits"]}]
    ),
    "Directory: a moved store is whole": WHOLE,
    "Retention: a key never goes early": Rule(
        lambda f: f["gone"] and f["youngest"] >= f["age"],
        [lambda f: {"youngest": f["age"] - 0.01}, {"gone": 0}],
    ),
    "Retention: due keys go, and the others stay": WHOLE,
    "Retention: every copy has the same feed": AGREE,
    "Retention: the feed gives the contents": AGREE,
    "Retention: the feed gives the roots": AGREE,
    "Retention: an idle store with rules writes nothing": Rule(
        lambda f: not f["touched"], [{"touched": {"commits"}}]
    ),
    "Retention: nothing expires under a removed rule": WHOLE,
    "Clocks: the node's clock was wrong": Rule(lambda f: f["ahead"] > 300 * DAY, [{"ahead": 0}]),
    "Clocks: no key expires early": WHOLE,
    "Clocks: no history expires early": AGREE,
    "Clocks: no backup is pruned early": AGREE,
    "Purge: no file has the value": Rule(
        lambda f: f["before"] and not f["complaint"] and not f["after"],
        [{"before": []}, {"complaint": "exit 1"}, {"after": ["logs/00001-1.log"]}],
    ),
    "Purge: it fails while a file has the value": Rule(
        lambda f: f["complaint"] or not f["after"], [{"complaint": "", "after": ["tables"]}]
    ),
    "Purge: the rest stays": WHOLE,
    "Moving keys: a load gives what was dumped": WHOLE,
    "Moving keys: a second load changes nothing": AGREE,
    "Moving keys: another value fails the load, and stays": Rule(
        lambda f: f["complaint"] and f["value"] == "mine", [{"complaint": ""}, {"value": "other"}]
    ),
    "Moving keys: an append goes after the loaded keys": WHOLE,
    "Moving keys: ages come along": Rule(
        lambda f: f["since_put"] >= f["age"] > f["since_load"],
        [lambda f: {"since_put": f["age"] - 1}, lambda f: {"since_load": f["age"]}],
    ),
    "Refused: rewrites never fill the disk": NO_FAILURES,
    "Refused: data that fills the disk is refused": Rule(
        lambda f: f["errors"] == {"refused"},
        [{"errors": set()}, {"errors": {"refused", "unknown"}}],
    ),
    "Refused: a full store frees its space by itself": NO_FAILURES,
    "Refused: a shed commit never appears": Rule(
        lambda f: (
            0 < f["refused"] == f["sent"] - f["found"]
            and f["found"] == f["saved"]
            and not f["wrong"]
        ),
        [
            lambda f: {"found": f["found"] + 1},
            lambda f: {"found": f["found"] - 1},
            lambda f: {"refused": 0, "sent": f["found"]},
            {"wrong": 1},
        ],
    ),
    "Refused: shedding stops with the load": AGREE,
    "Commits: shedding keeps their order": Rule(
        lambda f: all(a < b for a, b in pairwise(f["applied"])),
        [{"applied": [0, 2, 1]}, {"applied": [0, 1, 1]}],
    ),
    "Forgeries: stale answers to repeated scans": Rule(
        lambda f: 100 <= f["forged"] == f["caught"],
        [lambda f: {"caught": f["forged"] - 1}, {"forged": 0, "caught": 0}],
    ),
    "Backup: a gap in history is reported": fails_with("history"),
    "Growth: the epoch stays": AGREE,
    "Backup: a schedule covers the last commit": AGREE,
    "Backup: a restored cluster has each partition's root": AGREE,
    "Backup: a restored cluster keeps its receipts": AGREE,
    "Whole: recovery removes a torn commit's bytes and files": Rule(
        lambda f: f["torn"] and not f["left"] and f["logs"] == f["expected"] and f["same_root"],
        [
            {"torn": 0},
            {"left": ["logs/00001-1.log"]},
            {"same_root": False},
            lambda f: {"logs": f["logs"] | {"00063-2.log": 0}},
            lambda f: {"logs": {name: size + 1 for name, size in f["logs"].items()}},
        ],
    ),
    "Whole: no log runs past the recovered root": Rule(
        lambda f: f["highest"] == f["seq"] and not f["ragged"],
        [lambda f: {"highest": f["seq"] + 1}, {"ragged": ["00001-1.log"]}],
    ),
    "Reads: scans over many runs": SCANS,
    "Reads: scans after a compaction": SCANS,
    "Reads: scans after a crash": SCANS,
    "Backup: a time gives a root saved by then": Rule(
        lambda f: f["earliest"] <= f["seq"] <= f["latest"] and f["found"] == f["expected"],
        [
            lambda f: {"seq": f["latest"] + 1},
            lambda f: {"seq": f["earliest"] - 1},
            {"found": "forged"},
        ],
    ),
    "Backup: a time in a gap is an error": fails_with("backup"),
    "Space: booked space comes back at rest": NONE_BOOKED,
    "Space: booked space comes back after a crash": NONE_BOOKED,
    "Whole: verify runs to its end": Rule(
        lambda f: not f["complaint"] and f["output"] and f["output"][-1].get("damaged") == 0,
        [{"complaint": "exit 1"}, {"output": []}, {"output": [{"damaged": 1}]}],
    ),
    "Observed: stale beside a cut-off node": Rule(lambda f: f["stale"], [{"stale": False}]),
    "Dirty only: a checkpoint follows in 10 s": Rule(
        lambda f: not any(f["replay_bytes"]), [{"replay_bytes": [0, 4096]}]
    ),
    "Dirty only: a minute of rest after load": Rule(
        lambda f: not f["written"] and not f["changed"], [{"written": 4096}, {"changed": ["logs"]}]
    ),
    "Commits: one over a limit is invalid": Rule(
        lambda f: f.get("error") == "invalid", [{"error": "unknown"}]
    ),
    "Roots: proofs lead to the root": Rule(
        lambda f: proven_root(f) == f["root"] == f["returned"],
        [{"shard_root": "01" * 32}, {"path": []}, {"returned": "0" * 64}],
    ),
    "Replicated: a lone survivor waits": ERROR,
    "Epochs: a running client gets errors": ERROR,
    "Epochs: a cursor is refused": fails_with("epoch"),
    "Epochs: a running feed shows nothing new": Rule(
        lambda f: f["exit"] == 1 and "new" not in f["values"],
        [{"exit": None}, {"exit": 0}, {"values": ["old", "new"]}],
    ),
    "Epochs: a running observer says replaced": Rule(
        lambda f: f["last"].get("reason") == "replaced" and f["highest"] <= f["old_seq"],
        [{"last": {"stale": False}}, {"highest": 10**6}],
    ),
    "Epochs: a new observer is fresh": Rule(lambda f: f["fresh"], [{"fresh": False}]),
    "Epochs: contents are the survivor's, then the new": WHOLE,
    "Epochs: backups reach both": same("root"),
    "Epochs: a bare seq never restores the old one": Rule(
        lambda f: f["root"] == f["expected"] or (f["root"] is None and not f["covered"]),
        [{"root": "forged"}, {"root": None, "covered": True}],
    ),
    "Epochs: an old node never serves": Rule(
        lambda f: not f["served"] and f["result"].get("value", "new") == "new",
        [{"served": True}, {"result": {"value": None}}],
    ),
    "Epochs: a recreated partition's old node exits": Rule(
        lambda f: f["exit"] == 78, [{"exit": None}, {"exit": 1}]
    ),
    "Epochs: another partition goes on": Rule(
        lambda f: "seq" in f["result"], [{"result": {"error": "refused"}}]
    ),
    "Damage: verify names the file": Rule(
        lambda f: f["complaint"] and f["named"] == [f["file"]], [{"named": []}, {"complaint": ""}]
    ),
    "Damage: an error or the right value": Rule(
        lambda f: not f["wrong"] and f["right"], [{"wrong": [{"value": None}]}, {"right": 0}]
    ),
    "Damage: a peer repairs it": WHOLE,
    "Space: comes back at rest": AT_REST,
    "Space: comes back after a crash": AT_REST,
    "Space: comes back when a pin ends": AT_REST,
    "Space: comes back under load": UNDER_LOAD,
    "Space: what was not deleted stays": WHOLE,
    # History expires in steps of up to a quarter of the cap, and a step's file has some padding.
    "History: is there up to its cap": Rule(lambda f: f["kept"] >= f["cap"] * 0.7, [{"kept": MIB}]),
    "History: stays within its cap": Rule(
        lambda f: f["kept"] <= f["cap"] * 1.25, [{"kept": 100 * MIB}]
    ),
    "History: the feed gives all that is kept": same("feed"),
    "History: beyond it is too_old": fails_with("too_old"),
    "Pins: the readers outlast history and a compaction": Rule(
        lambda f: f["pins"] and f["oldest"] > f["pinned_seq"] and f["running"],
        [{"pins": 0}, {"oldest": 0}, {"running": False}],
    ),
    "Pins: a slow dump is whole": WHOLE,
    "Pins: a slow backup is whole": WHOLE,
    "Pins: a backup after a gap is whole": WHOLE,
    "Pins: past the cap, an error and no mixed data": Rule(
        lambda f: "snapshot is gone" in f["complaint"] and f["is_prefix"],
        [{"complaint": ""}, {"is_prefix": False}],
    ),
    # The manual's own target: 184 MiB for a budget of 56.
    "Budgets: memory": Rule(
        lambda f: f["peak"] <= f["budget"] + 128 * MIB < f["stored"],
        [{"peak": 200 * MIB}, {"stored": 100 * MIB}],
    ),
    "Budgets: right answers at a fixed rate": Rule(
        lambda f: f["commits"] and not f["wrong"], [{"wrong": 1}, {"commits": 0}]
    ),
    "Budgets: right answers with 256 descriptors": Rule(
        lambda f: f["commits"] and not f["wrong"] and not f["errors"],
        [{"wrong": 1}, {"errors": 1}, {"commits": 0}],
    ),
}


def check_facts(facts: list[tuple[str, Json]]) -> Tally:
    tally = Tally()
    for name, fact in facts:
        rule = RULES[name]
        if tally.check(name, rule.holds(fact), fact):
            for lie in rule.lies:
                forged = fact | (lie(fact) if callable(lie) else lie)
                tally.check("Forgeries: facts of stories", not rule.holds(forged), name, lie)
    return tally
