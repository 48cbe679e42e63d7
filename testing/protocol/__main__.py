"""Checks identities and feeds through plain gRPC and TypeScript, while nodes fail and groups move.

It needs the Python client's development environment, and SHARDROOT and SHARDROOT_JS.
"""

import argparse
import json
import pickle
import random
import re
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import Counter
from itertools import count, islice
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path += [str(HERE.parent / it) for it in ("reproductions", "promises", "../examples")]

import callers  # noqa: E402
import grpc  # noqa: E402
import verdicts  # noqa: E402
from libraries import Libraries  # noqa: E402
from pools import Pool  # noqa: E402
from record import Tally  # noqa: E402
from wire import Fleet, Node, covers  # noqa: E402

import rig  # noqa: E402
import shardroot  # noqa: E402

parser = argparse.ArgumentParser(prog="python3 testing/protocol", description=__doc__)
parser.add_argument("--plain", action="store_true")
parser.add_argument("--replicas", type=int, default=3, help="of a pool")
parser.add_argument("--shards", type=int, default=1024, help="of a pool")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--movers", type=int, default=2, help="that move groups at the same time")
parser.add_argument("--libraries", action="store_true", help="add callers of the three clients")
parser.add_argument("--keep", type=Path, help="a new folder for a failed run's record and stores")
parser.add_argument("--reconcile", action="store_true", help="also run that command, needlessly")
parser.add_argument("--wide", action="store_true", help="first move 1.1 GB, into several shards")
parser.add_argument("--retire", action="store_true", help="also begin and cancel retirements")
parser.add_argument("--grow", action="store_true", help="give lone partitions replicas meanwhile")
parser.add_argument("--backups", action="store_true", help="schedule them, and release letters")
parser.add_argument("--forge", action="store_true", help="also tell the judge lies")
args = parser.parse_args()
sys.excepthook = lambda *error: traceback.print_exception(*error) or rig.crashed(*error)
rng, record, tally, faults = random.Random(args.seed), callers.Record(), Tally(), Counter()

if args.plain:
    crews = [range(3)] + [range(3, 6)] * args.libraries
    cluster, names = rig.Cluster("--memory", "32MiB", partitions=len(crews)).form(), [None]
    rig.settle_doubts(cluster.addr)
    at = "--addr", cluster.addr
else:
    (place := rig.TMP / "backups").mkdir()
    flags = ["--backup-to", place, "--backup-every", "3s"] * args.backups
    cluster = Pool(*flags, partitions=3, replicas=args.replicas)
    settings = cluster.topology.read_text()
    cluster.topology.write_text(settings.replace("shards = 32", f"shards = {args.shards}"))
    cluster.form()
    names = [b"g0", b"g1", b"g", b"g/0", b"*", b"acme"]
    crews, at = [cluster.nodes(it) for it in range(3)], cluster.at
if args.wide:
    span = next(it for it in rig.run("ranges", *at) if it["partition"] == 0)["positions"]
    ballast, *names = islice((it for n in count() if covers(span, it := b"g%d" % n)), 7)
    ballast = shardroot.Client(at[1]).group(ballast)
    for n in range(550):
        ballast.commit(shardroot.Commit().put(f"{n % 9}", f"{n:03}", rng.randbytes(2_000_000)))
    time.sleep(10)
    rig.spawn("cluster", "move", *at, "--range", span, "--to", 1, "--move-rate", "300kB")
    time.sleep(2)
    (incoming,) = (it for it in rig.run("ranges", *at) if it["state"] == "incoming")
    rig.need(incoming["shards"] > 1, "the target has one shard")
    for n in range(9):
        ballast.commit(shardroot.Commit().delete_range(f"{n}", "004", None))
fleet = Fleet([[cluster.addrs[n] for n in crew] for crew in crews])
was_lone = bool(lone := {at for at, crew in enumerate(crews) if len(crew) == 1})
others = ["c0", "c1", "c2", "c3"] * args.libraries


def keep(step, *given, pause=0.01, until=lambda: record.is_over):
    def loop():
        while not until():
            try:
                step(*given)
            except grpc.RpcError as error:
                code, text = error.code().name, error.details()
                is_usual = code in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")
                if not is_usual and not text.startswith("moved"):
                    record.errors.append(f"{step.__name__} {code}: {text}")
            except Exception:
                tally.check("Run: no caller fails", False, traceback.format_exc()[-600:])
                return
            time.sleep(pause)

    thread = threading.Thread(target=loop, name=step.__name__, daemon=True)
    thread.start()
    return thread


def short_feed():
    prefixes = rng.sample([b"k", b"k/1/m/", b"m/", b"\xff", b"t/1", b"n"], rng.randrange(3))
    lanes = rng.sample(callers.LANES, rng.randrange(args.plain and not prefixes, 3))
    is_snapshot = rng.random() < 0.5
    feed = callers.Follower(
        fleet, record, rng.choice(names), lanes, prefixes * args.plain, is_snapshot
    )
    ends = time.monotonic() + rng.uniform(0, 6)
    keep(feed.step, until=lambda: time.monotonic() > ends).join()


def move():
    group = rng.choice([it.decode() for it in names] + others)
    command = "cluster", "move", *at, "--group", group, "--to", rng.randrange(3)
    mover = rig.spawn(*command)
    if rng.random() < 0.3:
        time.sleep(rng.uniform(0, 0.3))
        faults["cancel"] += rig.call(*command, "--cancel").returncode == 0
    faults["move"] += mover.wait() == 0


def reconcile():
    done = rig.call("cluster", "reconcile", *at)
    faults["reconcile"] += done.returncode == 0
    is_idle = not re.search("revived|lost|emptied", done.stdout)
    tally.check("P144 P177 a needless reconcile loses nothing", is_idle, done.stdout)


def retire():
    command = "cluster", "retire", *at, "--partition", rng.randrange(3)
    retiring = rig.spawn(*command)
    time.sleep(rng.uniform(0, 12))
    rig.kill(retiring)
    faults["retire"] += rig.call(*command, "--cancel").returncode == 0


def grow():
    """Each partition in turn, while the faults go on."""
    for partition, crew in enumerate(crews):
        time.sleep(rng.uniform(0, args.seconds / 4))
        new = range(len(cluster.addrs), len(cluster.addrs) + 2)
        cluster.addrs += rig.free_addrs(2)
        cluster.dirs += [rig.TMP / f"new-{n}" for n in new]
        cluster.start(*new)
        fleet.crews[partition] += [Node(cluster.addrs[n]) for n in new]
        crews[partition] = [*crew, *new]
        nodes = [f"z{n}={cluster.addrs[n]}" for n in new]
        command = "cluster", "add-replicas", "--addr", cluster.addrs[crew[0]], *nodes
        has_grown = rig.within(120, lambda it=command: rig.call(*it).returncode == 0, 0.3)
        tally.check("P145 a growth survives restarts", has_grown, partition)
        lone.discard(partition)
        faults["grow"] += 1


def compact():
    done = rig.call("compact", *at, "--group", rng.choice(names).decode())
    faults["compact"] += done.returncode == 0


def fault():
    partition = rng.randrange(len(crews))
    leader = cluster.addrs.index(fleet.leader(partition)[0].addr)
    node = rng.choice([leader, rng.choice(crews[partition])])
    kinds = ["kill", "term", "pause"] + ["wipe", "kill all"] * (partition not in lone)
    kind, child = rng.choice(kinds), cluster.children[node]
    if kind == "wipe" and rig.call("cluster", "status", *at, "--check").returncode:
        return
    faults[kind] += 1
    if kind == "pause":
        child.send_signal(signal.SIGSTOP)
        time.sleep(rng.uniform(0.2, 3))
        child.send_signal(signal.SIGCONT)
        return
    for n in (hit := crews[partition] if kind == "kill all" else [node]):
        (rig.stop if kind == "term" else rig.kill)(cluster.children[n])
    if kind == "wipe":
        shutil.rmtree(cluster.dirs[node])
    time.sleep(rng.uniform(0, 1.5))
    cluster.start(*hit)
    if kind == "wipe":
        time.sleep(2)
        rig.within(60, lambda: not rig.call("cluster", "status", *at, "--check").returncode, 0.3)


def judge(check):
    pasts = {it.group: verdicts.Past(it.group, it.changes, record, check) for it in whole}
    verdicts.judge_commits(record, pasts, check, fleet.runs if was_lone else None)
    verdicts.judge_reads(record, pasts, check)
    verdicts.judge_feeds(record, pasts, check)
    if libraries:
        libraries.judge(check)
    if args.plain:
        verdicts.judge_roots(record, pasts[None], shardroot.SetRetention(0, b"t/", 10**6), check)
    else:
        verdicts.judge_typescript(plans, printed.read_text().splitlines(), pasts, record, check)


def forge():
    saved = next(it for it in record.sent[100:] if it.outcome == "saved")
    feed = max(record.feeds[len(whole) :], key=lambda it: len(it.changes))
    lies = [(saved, "outcome", "refused"), (saved, "receipt", (1, *saved.receipt[1:]))]
    lies += [(it, "changes", it.changes[:5] + it.changes[6:]) for it in (feed, whole[0])]
    lies.append((feed, "changes", feed.changes[:6] + feed.changes[5:]))
    fresh = (it for it in record.sent if it.kind == "born" and it.commit.send)
    lies += islice(((it, "outcome", "forgotten") for it in fresh if it.outcome == "conflict"), 1)
    if libraries:
        lies += [(libraries, "lines", it) for it in libraries.lies()]
    for it, field, lie in lies:
        truth, caught = getattr(it, field), Tally()
        setattr(it, field, lie)
        judge(caught.check)
        setattr(it, field, truth)
        tally.check("Run: a lie is caught", caught.violations, field)


whole = [callers.Follower(fleet, record, it) for it in names]
feeds = [keep(it.step, until=lambda: record.feeds_end) for it in whole]
rule = "retention", "set", *at, "--after", "1s", "--keys"
rig.run(*rule, "t/", *["--groups"] * (not args.plain))
threads = [keep(callers.Writer(fleet, record, names, n, args.seed).run) for n in range(8)]
threads += [keep(callers.repeat, fleet, record, rng) for _ in range(2)]
threads += [keep(callers.read, fleet, record, rng, names) for _ in range(3)]
threads.append(keep(callers.stray, fleet, record, random.Random(args.seed), names, pause=0.05))
threads += [keep(short_feed) for _ in range(6)] + [keep(fault, pause=1.5)]
if not args.plain:
    rig.run(*rule, "u/", "--group", names[0].decode())
    threads += [keep(move, pause=0.5) for _ in range(args.movers)]
    threads += [keep(reconcile, pause=0.05) for _ in range(args.reconcile)]
    threads += [keep(retire) for _ in range(2 * args.retire)]
    threads += [keep(grow, until=lambda: not lone) for _ in range(args.grow)]
    threads += [keep(compact, pause=1) for _ in range(args.backups)]
    plans = [dict(group=None, lanes=[], snapshot=n % 2 == 0, lag=n * 1500) for n in range(4)]
    for n, group in enumerate(names):
        lanes = [it.hex() for it in rng.sample(callers.LANES, n % 3)]
        plans.append(dict(group=group.hex(), lanes=lanes, snapshot=n % 2 == 0, lag=n * 1000))
    printed = rig.TMP / "typescript.jsonl"
    argv = "node", HERE / "follow.mjs", at[1], json.dumps(plans)
    node = rig.cleanup.start(argv, stdout=printed.open("w"))
libraries = args.libraries and Libraries(at[1], names if args.plain else others, args.seconds)

time.sleep(args.seconds)
record.is_over = True
rig.within(120, lambda: not any(it.is_alive() for it in threads))
stuck = [it.name for it in threads if it.is_alive()]
tally.check("Run: every caller ends", not stuck, stuck)
if libraries:
    print(libraries.counts())
# For the last letters and expiries, and the feeds that lag.
progress = None
while progress != (
    now := ([len(it.changes) for it in whole], args.plain or printed.stat().st_size)
):
    progress = now
    time.sleep(15)
record.dumps += [(it, time.monotonic(), [], *callers.dump(fleet, it, [])) for it in names]
record.feeds_end = True
for it in feeds:
    it.join()
judge(tally.check)
if args.forge and not tally.violations:
    forge()

print(dict(faults), dict(Counter(it.outcome for it in record.sent)))
for text, times in Counter(re.sub(r'"[^"]*"|\d+', "N", it)[:170] for it in record.errors).items():
    print(f"{times:10,}  ({text})")
for name, times in sorted(tally.checked.items()):
    evidence = [text for broken, text in tally.violations if broken == name]
    print(f"{times:10,}  {name}", *[f"({len(evidence)} FAILED)"] * bool(evidence))
    for text in evidence[:2]:
        print(f"{'':12}{text}")
if tally.violations and args.keep:
    for child in cluster.children.values():
        rig.kill(child)
    (rig.TMP / "sent.txt").write_text("".join(f"{it}\n" for it in record.sent))
    (rig.TMP / "violations.txt").write_text("".join(f"{it}\n" for it in tally.violations))
    shutil.copytree(rig.TMP, args.keep)
    changes = {it.group: it.changes for it in whole}
    (args.keep / "record.pickle").write_bytes(pickle.dumps((record.sent, record.repeats, changes)))
rig.verdict_now(not tally.violations, f"{len(tally.violations)} violations")
