""" "While one partition is down, only the requests for its groups wait" (Q146), and "clients follow it by themselves" (Q70).

A client commits to a group, and then uses only another partition. The group moves away. Ten seconds later its old partition
falls silent (it is paused), and the client commits to the group again, three times. The group's partition is sound, so each
must be saved. With `control` the old partition is killed, which closes its connections.
"""

import signal
import sys
import time

from pools import Caller, Pool

from rig import need, verdict

pool = Pool(partitions=2).form()
moved, other = pool.group_in(0), pool.group_in(1)
client = Caller(*pool.at, "--timeout=10s")


def commit(group):
    began = time.monotonic()
    answer = client.ask({"group": group, "ops": [{"op": "add", "key": "n", "by": 1}]})
    return answer.get("error", "saved"), round(time.monotonic() - began, 1)


need(commit(moved)[0] == commit(other)[0] == "saved", "no first commit")
pool.move(moved, 1)
for _ in range(10):
    need(commit(other)[0] == "saved", "a commit failed before the fault")
    time.sleep(1)
pool.children[0].send_signal(signal.SIGKILL if "control" in sys.argv else signal.SIGSTOP)
time.sleep(3)
answers = [commit(moved) for _ in range(3)]
verdict(all(it[0] == "saved" for it in answers), f"the commits ended as {answers}")
