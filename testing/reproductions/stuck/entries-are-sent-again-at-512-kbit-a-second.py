"""A link that is slow but moving should be left alone, and carry each entry once.

The link to one follower has 512 kbit/s, and one commit has 600 kB. It should arrive before the link
has carried half as much again. With `control` the link has 4 Mbit/s. Needs root and iproute2.
"""

from isolation import isolate

isolate(network=True)
import sys

from far_node import judge_one_commit

judge_one_commit("4mbit" if "control" in sys.argv else "512kbit", size=600_000, limit=900_000)
