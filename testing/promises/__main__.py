"""Checks Shardroot's promises from outside, with real processes and real faults.

A full run needs root."""

import argparse
import os
import pickle
import re
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, wait
from functools import partial
from itertools import pairwise
from pathlib import Path
from time import monotonic

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

import busy
import epochs
import expiry
import handing
import hot
import moves
import overload
import past
import quiet
import repairs
import resources
import scans
import unsynced
from forgeries import FORGED, check_forgeries
from judge import judge
from machine import Rig
from record import Record, Tally
from rules import check_facts
from scenarios import PLANS, Scenario
from verdict import report, required

from harness import disks

STORIES = busy.STORIES | resources.STORIES | quiet.STORIES | expiry.STORIES
STORIES |= epochs.STORIES | scans.STORIES | past.STORIES | handing.STORIES | moves.STORIES
STORIES |= unsynced.STORIES | repairs.STORIES | hot.STORIES | overload.STORIES
NAMES = [*STORIES, *PLANS]
# These mount nothing, and fit in three minutes on two cores when three run at a time.
SHORT = ["three-python", "retention-lone", FORGED, "returned", "purge-lone", "dir-replaced"]
SHORT += ["identities", "torn"]


def play(name: str, args: argparse.Namespace, work: Path) -> Tally:
    """Runs one scenario and judges it. Its files stay if it fails."""
    began, plan = monotonic(), PLANS.get(name) or STORIES[name][1]
    record = Record(plan.shards, plan.fsync_delay, plan.planned)
    rig = Rig(args.binary.resolve(), work / name, f"{args.seed}/{name}", record)
    tally, problem = rig.tally, None
    try:
        if name in PLANS:
            Scenario(rig, plan).run(args.seconds)
        else:
            STORIES[name][0](Scenario(rig, plan))
    except Exception as error:
        problem = repr(error)
    finally:
        rig.close()
    tally.check("Run: scenarios finish", not problem, problem, record.events[-6:])
    for log in rig.home.glob("*.log"):
        tally.check("Run: no command panics", b"panicked" not in log.read_bytes(), log)
    tally.add(check_facts(record.facts))
    if record.final_seq:
        tally.add(judge(record))
        if name == FORGED and not tally.violations:
            tally.add(check_forgeries(record))
    if args.verbose:
        kinds = Counter(re.sub(r"\d+", "N", text)[:260] for text in rig.complaints.elements())
        print(*(f"  {name}: {n} x {text}" for text, n in kinds.most_common(12)), sep="\n")
        gaps = [(round(b[0] - a[0]), a[1], b[1]) for a, b in pairwise(record.events)]
        print(f"  {name}: longest wait between events: {max(gaps, default=None)}")
        if name in busy.STORIES:
            print(*(f"  {name}: {event}" for _, event in record.events), sep="\n")
        if name in STORIES:
            print(
                *(f"  {name}: {rule}: {str(fact)[:300]}" for rule, fact in record.facts), sep="\n"
            )
    if tally.violations:
        (rig.home / "record.pickle").write_bytes(pickle.dumps(record))
    else:
        shutil.rmtree(rig.home)
    print(
        f"{name}: {len(record.calls)} requests, {record.final_seq} saved, "
        f"{len(tally.violations)} violations, {monotonic() - began:.0f} s",
        flush=True,
    )
    tally.violations = [(check, f"{name}: {evidence}") for check, evidence in tally.violations]
    return tally


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 testing/promises", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardroot"))
    parser.add_argument("--seed", type=int, default=1, help="picks the requests and the faults")
    parser.add_argument("--seconds", type=float, default=170, help="of faults, in each scenario")
    parser.add_argument("--short", action="store_true", help="a few scenarios, for every change")
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES, metavar="SCENARIO")
    parser.add_argument("--jobs", type=int, default=20, help="scenarios at a time")
    parser.add_argument(
        "--verbose", action="store_true", help="show errors, and what stories found"
    )
    args = parser.parse_args()
    if not args.binary.is_file():
        parser.error(f"{args.binary} is missing: run `cargo build --release -p shardroot`")
    if args.short:
        args.only, args.seconds, args.jobs = SHORT, 30, 3
    work, total = Path(tempfile.mkdtemp(prefix="promises-")), Tally()
    apart = disks.keep_mounts_apart if os.geteuid() == 0 else None
    with ProcessPoolExecutor(args.jobs, initializer=apart) as pool:
        start = partial(play, args=args, work=work)
        # The high rates get the machine to themselves until their load is over.
        first = [pool.submit(start, name) for name in args.only if name in busy.STORIES]
        wait(first, timeout=90)
        rest = [pool.submit(start, name) for name in args.only if name not in busy.STORIES]
        for playing in first + rest:
            total.add(playing.result())
    kept = report(total, required(args.only, full=args.only == NAMES))
    if total.violations:
        print(f"Logs, directories and records of the failed scenarios are in {work}")
    else:
        work.rmdir()
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
