"""A replaced survivor must not stop its partition, though the later one's clock stays slow."""

import runpy
import sys
from pathlib import Path

sys.argv.append("stays-slow")
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(__file__).parents[1] / story))
