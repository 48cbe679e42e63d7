"""The rig's command line."""

import argparse
import asyncio
import resource
import sys
from pathlib import Path

from . import machine
from .plan import Plan


def main() -> int:
    """Run one machine's part, or write a report."""
    parser = argparse.ArgumentParser(prog="python3 -m rig", description=sys.modules["rig"].__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    part = commands.add_parser("machine", help="run this machine's part of a run")
    Plan.add_arguments(part)
    part.add_argument("--host", required=True, help="this machine's name in the plan")
    part.add_argument("--binary", default="shardroot")
    part.add_argument("--data", type=Path, required=True, help="an empty folder for the stores")
    part.add_argument("--work", type=Path, required=True, help="one for logs and full histories")
    part.add_argument("--out", type=Path, required=True, help="one for what the report needs")
    merge = commands.add_parser("report", help="merge the --out folders of runs; needs matplotlib")
    merge.add_argument("runs", type=Path, nargs="+", help="for each run, a folder with all of them")
    merge.add_argument("--to", type=Path, required=True)
    merge.add_argument(
        "--round-trip", type=float, default=0, metavar="MS", help="allowed on top of a wait"
    )
    args = parser.parse_args()

    if args.command == "report":
        from . import report  # Here, because the machines need not have matplotlib.

        return report.main(args)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    plan = Plan.of(args)
    if args.host not in plan.machines:
        parser.error("--host must be in --hosts or --loaders, or be a spare in --lose")
    asyncio.run(machine.run(plan, args.host, args.binary, args.data, args.work, args.out))
    return 0


sys.exit(main())
