"""A large pool under many light clients, on many machines or on one. It needs only Python.

Each machine records its seconds in --out, and the report adds them up by their wall clocks.

    python3 testing/stress/crowd nodes --hosts $HOSTS --host $ME --dir DATA --out OUT [-- FLAGS]
    python3 testing/stress/crowd init --hosts $HOSTS --out OUT
    python3 testing/stress/crowd callers --hosts $HOSTS --clients 250 --name $ME --out OUT
    python3 testing/stress/crowd report RUN idle=FROM..TO steady=FROM..TO
    python3 testing/stress/crowd rehearse --each 4 --clients 20

The hosts take three zones in turn, and the first three also run the catalogue. `nodes` runs until
it is ended, and gives FLAGS to each node. Run it again to bring a killed machine back.
RUN is a folder with every machine's --out somewhere below it, and times are seconds since 1970.
`rehearse` does all that on this machine, as root, and kills a zone and stalls the clients.
"""

import argparse
import resource
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))  # For `harness`.

import callers
import nodes
import rehearsal
import report


def names(text: str) -> list[str]:
    return text.split(",")


OPTIONS = {
    "--binary": dict(type=Path, default="target/release/shardroot"),
    "--hosts": dict(type=names, required=True, help="the nodes' machines, a multiple of three"),
    "--host": dict(required=True, help="this one"),
    "--each": dict(type=int, default=75, help="nodes on each of them"),
    "--dir": dict(type=Path, required=True, help="where the nodes keep their stores"),
    "--out": dict(type=Path, required=True, help="where the records and logs go"),
    "--clients": dict(type=int, default=250, help="on this machine, each a process"),
    "--rate": dict(type=float, default=2.0, help="each one's commits a second"),
    "--seconds": dict(type=int, default=60, help="how long they commit"),
    "--ramp": dict(type=float, default=10.0, help="they start within so many seconds"),
    "--at": dict(type=float, default=0.0, help="from this time on, if not at once"),
    "--name": dict(required=True, help="the key of their counters, new in each run and machine"),
    "--interface": dict(help="count its packets, where a tunnel has TCP segments of its own"),
    "flags": dict(nargs="*", metavar="FLAG"),
    "run": dict(type=Path, metavar="RUN"),
    "phases": dict(type=report.Phase.parse, nargs="+", metavar="NAME=FROM..TO"),
}
COMMANDS = {
    "nodes": (nodes.run, "--binary --hosts --host --each --dir --out flags"),
    "init": (nodes.init, "--binary --hosts --each --out"),
    "callers": (
        callers.run,
        "--binary --hosts --clients --rate --seconds --ramp --at --name --out",
    ),
    "report": (report.run, "run phases --interface"),
    "rehearse": (rehearsal.run, "--binary --each --clients --rate"),
}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
commands = parser.add_subparsers(required=True)
for name, (command, options) in COMMANDS.items():
    own = commands.add_parser(
        name, help=command.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    own.set_defaults(command=command)
    for option in options.split():
        own.add_argument(option, **OPTIONS[option])
args = parser.parse_args()
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
args.command(args)
