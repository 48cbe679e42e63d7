"""A keyed commit with the timer of bug 1700 is saved through an upgraded gateway. Its repeat at one of
0.6.0 must get its receipt or `unknown`. With `id` it has an identity, and goes the other way. With
`control` it has no such timer.
"""

import runpy
import sys
from pathlib import Path

sys.argv += [
    "gateway",
    *["back"] * ("id" not in sys.argv),
    *["timers"] * ("control" not in sys.argv),
]
runpy.run_path(str(Path(__file__).with_name("upgrade-calls-a-saved-keyed-commit-invalid.py")))
