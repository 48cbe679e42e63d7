"""Checks Shardroot's promises from outside, with real processes and real faults. Needs root."""

import argparse
import pickle
import re
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from time import monotonic

import busy
import epochs
import past
import quiet
import resources
import scans
from forgeries import check_forgeries
from judge import judge
from machine import Rig
from record import Record, Tally
from rules import check_facts
from scenarios import PLANS, Scenario
from verdict import report

STORIES = quiet.STORIES | epochs.STORIES | resources.STORIES
STORIES |= busy.STORIES | scans.STORIES | past.STORIES
NAMES = [*PLANS, *STORIES]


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
        if name == "lone-slow" and not tally.violations:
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
    parser.add_argument(
        "--quick", dest="seconds", action="store_const", const=30, help="30 seconds of faults"
    )
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES, metavar="SCENARIO")
    parser.add_argument(
        "--verbose", action="store_true", help="show errors, and what stories found"
    )
    args = parser.parse_args()
    if not args.binary.is_file():
        parser.error(f"{args.binary} is missing: run `cargo build --release -p shardroot`")
    work, total = Path(tempfile.mkdtemp(prefix="promises-")), Tally()
    with ProcessPoolExecutor(len(args.only)) as pool:
        for playing in [pool.submit(play, name, args, work) for name in args.only]:
            total.add(playing.result())
    kept = report(total)
    if total.violations:
        print(f"Logs, directories and records of the failed scenarios are in {work}")
    else:
        work.rmdir()
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
