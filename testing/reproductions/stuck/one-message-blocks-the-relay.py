"""A message that its receiver cannot take must not stop the later mail between two workspaces.

One has a recipient whose name passes the limits, and one meets a counter that is no number.
"""

import sys
from contextlib import suppress

from pools import Pool

from rig import verdict, within

sys.path.insert(0, "examples")
from lanternpost import Lanternpost, Message
from shardroot import Client, Commit, Invalid

service = Lanternpost(Client(Pool().form().at[1]))
with suppress(Invalid):
    service.send(Message(f"ada+{'x' * 2100}@max", "ada", "1", "hello"))
service.home("max").commit(Commit().put("u/max", "max+ada", "no number"))
service.send(Message("max+ada", "ada", "1", "hello"))
service.send(Message("ada+max", "ada", "1", "Lunch?"))
arrived = within(15, lambda: service.history("max", "ada+max")[0], 0.2)
verdict(arrived, f"ada's next message {'reached' if arrived else 'never reached'} max")
