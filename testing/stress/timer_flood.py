"""Has a million timers fall due together, and says how long their groups' reads then wait.

    testing/production 2:customer:25000:few --seconds 60 --each-second \\
        --beside 'python3 testing/stress/timer_flood.py target/release/shardroot 30'

They are due so many seconds after it starts. The benchmark's groups show what that costs others.
A further argument spreads them over that many groups.
"""

import json
import os
import subprocess
import sys
import time

TIMERS, IN_A_COMMIT, LANES = 1_000_000, 500, 500

binary, seconds, groups = sys.argv[1], float(sys.argv[2]), int([*sys.argv[3:], 1][0])
at, began = ["--addr", os.environ["ADDRS"], "--json"], time.monotonic()
due = began + seconds


def commit(number: int) -> str:
    left = f"{(due - time.monotonic()) * 1000:.0f}ms"
    place = {"op": "put", "lane": f"c/{number % LANES}", "value": "x" * 100, "expire_after": left}
    ops = [place | {"key": f"m/{number:08}/{nth:04}"} for nth in range(IN_A_COMMIT)]
    return json.dumps({"group": f"flood{number % groups}", "ops": ops})


apply = [binary, "apply", *at, "--in-flight", "1"]
with subprocess.Popen(apply, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as setter:
    assert setter.stdin and setter.stdout
    # One at a time, and within two thirds of the time.
    for number in range(count := TIMERS // IN_A_COMMIT):
        time.sleep(max(0, began + seconds * 2 / 3 * number / count - time.monotonic()))
        print(commit(number), file=setter.stdin, flush=True)
        assert "seq" in json.loads(answer := setter.stdout.readline()), answer
    setter.stdin.close()

time.sleep(max(0, due + 0.2 - time.monotonic()))
for group in range(0, groups, -(-groups // 10)):
    scan = [binary, "scan", *at, "--timeout", "5m", "--group", f"flood{group}", "--lane"]
    printed = subprocess.check_output([*scan, f"c/{group % LANES}"], text=True)
    assert "m/" not in printed, "a read shows an expired key"
print(f"the flood, due at second {seconds:.0f}, was gone {time.monotonic() - due:.1f} s later")
