"""A link should carry each entry once, also when it has less than 256 kbit/s.

The link to one follower has 128 kbit/s, and one commit has 400 kB. It should arrive before the link
has carried twice that, which leaves room for the heartbeats. With `control` the link has 4 Mbit/s.
Needs root and iproute2.
"""

from isolation import isolate

isolate(network=True)
import sys

from far_node import judge_one_commit

judge_one_commit("4mbit" if "control" in sys.argv else "128kbit", size=400_000, limit=800_000)
