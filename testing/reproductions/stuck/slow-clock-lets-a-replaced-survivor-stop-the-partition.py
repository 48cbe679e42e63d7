"""A replaced survivor that stops its partition must name the one command that ends the stop.

The later survivor's clock stays slow, which must change nothing.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("stays-slow")
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(__file__).parents[1] / story))
