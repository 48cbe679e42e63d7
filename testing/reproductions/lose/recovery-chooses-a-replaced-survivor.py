"""A forced recovery keeps the saved commits of members that answer (P1).

The replaced survivor of an earlier recovery answers too, and a slow clock has ranked it higher.
With `control` it stays off.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["stays-slow", "forced-again"]
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(__file__).parents[1] / story))
