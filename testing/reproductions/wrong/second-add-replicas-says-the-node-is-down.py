"""Two runs of one `add-replicas` begin together on a node that is in no cluster. The growth ends, so
neither should report that it has not. With `control` the second begins once the first has ended.
"""

import signal
import subprocess
import sys
import time

from rig import TMP, call, free_addrs, need, serve, spawn, verdict, within

_, addr = serve(TMP / "n0", "--shards", 4)
others = free_addrs(2)
blanks = [spawn("serve", "--cluster", "c", "--dir", TMP / it, "--listen", it) for it in others]
for it in others:
    need(
        within(60, lambda: "refused" not in call("cluster", "status", "--addr", it).stderr), "down"
    )


def grow() -> subprocess.Popen[bytes]:
    argv = ("add-replicas", "--addr", addr, f"z1={others[0]}", f"z2={others[1]}")
    return spawn("cluster", *argv, "--timeout", "10s", stderr=subprocess.PIPE, text=True)


# Each run asks this node after the lone one, so both find that in no cluster.
blanks[0].send_signal(signal.SIGSTOP)
runs = [grow() for _ in range(1 if "control" in sys.argv else 2)]
time.sleep(0.5)
blanks[0].send_signal(signal.SIGCONT)
errors = [it.communicate()[1] for it in runs]
need(any(it.returncode == 0 for it in runs), f"no run ended well: {errors}")
need(grow().wait() == 0, "a later run failed")
wrong = [it for it in errors if "another node answers there" in it]
verdict(not wrong, f"{len(wrong)} runs say that the grown node is down: {''.join(wrong)[-120:]}")
