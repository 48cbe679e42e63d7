"""When two recreations that never met do, one exits and the other serves nothing (failures.md; 1263).

As wrong/earlier-recreation-answers-for-a-later-one, but the node through which the second was made is down when they
meet. So only the second's own node can tell of it. With `control` that node is up. With `right-clock` no clock is wrong:
the first is paused while the second is made, saves a key once it runs again, and then meets the second.
"""

import signal
import sys
import time

from recreations import at, form, nodes, recreate, start

from rig import TMP, call, kill, need, run, verdict, within

from harness.clock import Clock

ZERO, LOST, TWO, FIRST, SECOND = range(5)
is_slow = "right-clock" not in sys.argv


form()
for n in LOST, TWO:
    kill(nodes[n])
recreate(FIRST, ZERO)
kill(nodes[ZERO])
if is_slow:
    kill(nodes[FIRST])
else:
    nodes[FIRST].send_signal(signal.SIGSTOP)
    time.sleep(2)
start(TWO)
recreate(SECOND, TWO, Clock(TMP, -3600).wrap if is_slow else ())
exits, stays, its_witness = (SECOND, FIRST, TWO) if is_slow else (FIRST, SECOND, ZERO)
kill(nodes[TWO])
nodes[exits].send_signal(signal.SIGCONT)
run("put", *at(exits), "later", "confirmed")
start(*([ZERO, FIRST] if is_slow else [TWO]), *[its_witness] * ("control" in sys.argv))
need(within(120, lambda: nodes[exits].poll() is not None), "the two never meet")
time.sleep(40)
done = call("get", *at(stays), "later")
verdict('"value":null' not in done.stdout, f"40 s after they met: {done.stdout or done.stderr}")
