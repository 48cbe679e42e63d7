"""A keyed commit with the timer of bug 1700 is saved through a gateway of 0.6.0. Its repeat at an
upgraded gateway must get its receipt or `unknown`. With `control` it has no such timer.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["gateway"] if "control" in sys.argv else ["gateway", "timers"]
runpy.run_path(str(Path(__file__).with_name("upgrade-calls-a-saved-keyed-commit-invalid.py")))
