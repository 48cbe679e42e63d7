"""As `woken-survivor-answers-for-the-members`, but the first survivor has not been replaced.

It takes `either` and `catalogue`, as the story that it runs does.
"""

import runpy
import sys
from pathlib import Path

sys.argv += ["stays-slow", "paused", "unreplaced"]
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(__file__).parents[1] / story))
