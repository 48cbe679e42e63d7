"""After a forced recovery old nodes get errors (P71), and saved commits stay (P1).

As 1132, but the replaced survivor was suspended, and not off. Once it wakes, a new client that names
only the three members must not be told that their saved key is absent. Both sides must stop.
With `control` it is killed and boots, which only stops the partition.
"""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["stays-slow", *["paused"] * ("control" not in sys.argv)]
story = "wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition.py"
runpy.run_path(str(Path(__file__).parents[1] / story))
