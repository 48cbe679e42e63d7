"""As `woken-survivor-answers-for-the-members`, but the first survivor has not been replaced."""

import runpy
import sys
from pathlib import Path

import rig

judge = rig.verdict
rig.verdict = lambda _, figure: judge('"value":null' not in figure, figure)
sys.argv[1:] = ["stays-slow", "paused", "unreplaced"]
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(rig.__file__).parent / story))
