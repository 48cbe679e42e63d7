"""A client that cannot find a group "asks one more partition each second, however large the pool" (scale.md).

A client of 60 lone partitions has used eight of them. Then its packets are dropped for 20 s, while one commit waits for
each of the eight. It should dial its seeds, those eight, and about 20 more. With `refused` its dials are refused at
once, as while a pool restarts. With `control` only those of the eight that are no seeds are cut off.
"""

import os
import sys

import isolation

isolation.isolate(network=True)
os.environ["TMPDIR"] = "/dev/shm"

import re
import subprocess
import time

from pools import Pool

from rig import lines, need, next_line, spawn, system, verdict

GID, SECONDS, USED = 4242, 20, range(3, 11)
system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=60, shards=4).form()
homes: dict[int, str] = {}
for n in range(2000):
    homes.setdefault(pool.locate(f"g{n}"), f"g{n}")
    if all(it in homes for it in USED):
        break
commits = lines(
    {"group": homes[it], "ops": [{"op": "add", "key": "n", "by": 1}]} for it in USED
).encode()


def nft(rules: str) -> str:
    done = subprocess.run(["nft", "-f", "-"], input=rules, text=True, stdout=-1)
    need(done.returncode == 0, "nft failed")
    return done.stdout


nft(
    f"table ip own {{\n chain out {{ type filter hook output priority 0; meta skgid {GID} ct mark set 1; }}\n}}\n"
)
wrap = "setpriv", f"--regid={GID}", "--clear-groups"
client = spawn(
    "apply",
    "--addr",
    ",".join(pool.addrs[:3]),
    "--group=g",
    "--timeout=30s",
    wrap=wrap,
    stdin=-1,
    stdout=-1,
)
os.write(client.stdin.fileno(), commits)
need(all("seq" in (next_line(client) or {}) for _ in USED), "the first commits failed")
ports = ", ".join(pool.addrs[it].split(":")[1] for it in USED)
which = f"ct mark 1 ct direction original {f'tcp dport {{ {ports} }}' * ('control' in sys.argv)}"
fate = "meta l4proto tcp reject with tcp reset" if "refused" in sys.argv else "drop"
nft(f"""table ip cut {{
    set dialled {{ type inet_service; flags dynamic; }}
    chain out {{ type filter hook output priority -1; meta skgid {GID} tcp flags syn ct mark 0 add @dialled {{ tcp dport }} counter; }}
    chain in {{ type filter hook input priority 0; {which} {fate}; }}
}}
""")
os.write(client.stdin.fileno(), commits)
time.sleep(SECONDS)
dials = int(re.findall(r"packets (\d+)", nft("list chain ip cut out\n"))[0])
nodes = len(re.findall(r"\b\d{4,5}\b", nft("list set ip cut dialled\n").partition("elements")[2]))
nft("delete table ip cut\n")
need(all(next_line(client) for _ in USED), "the client has ended")
verdict(
    nodes <= 3 + len(USED) + SECONDS + 5,
    f"for eight commits the client made {dials} dials in {SECONDS} s, to {nodes} of the pool's {len(pool.addrs)} nodes",
)
