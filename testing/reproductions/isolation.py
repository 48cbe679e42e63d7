"""Namespaces for a script that mounts or changes the network. Call it before `rig` is imported,
since that makes a folder which the first process would leave behind.
"""

import os
import sys


def isolate(network: bool = False) -> None:
    """Starts the script again with mounts of its own, and a network of its own if asked."""
    if "REPRODUCTION_ISOLATED" in os.environ:
        return
    if os.geteuid() != 0:
        print("cannot tell: this needs root")
        sys.exit(2)
    unshare = ["unshare", "--mount", "--propagation", "private", *["--net"] * network]
    marked = os.environ | {"REPRODUCTION_ISOLATED": "1"}
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], marked)
