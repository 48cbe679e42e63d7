"""The retry of a saved commit should get its receipt, or `unknown`. It should never get `invalid`,
which cli.md lists under "Not saved", and after which api.md has the caller correct the commit and
use a new number.

`apply` saves a commit under an `id` in a new partition, and sends the same line again during a
failover there. One of its given addresses was out of reach when the partition was added, and has
not yet heard of it. It needs root and `nft`, and runs in a network namespace of its own. With
`control` every node stays in reach.
"""

import sys

from isolation import isolate

isolate(network=True)
import signal
import subprocess
import time

from rig import TMP, Cluster, Json, lines, need, next_line, run, spawn, system, verdict

system("ip", "link", "set", "lo", "up")
CONTROL = sys.argv[1:] == ["control"]


def attempt(number: int) -> tuple[Json, Json]:
    """The two results. Gossip may mend the old map too soon, so there are several attempts."""
    cluster = Cluster(spares=3, dirs=[TMP / f"{number}-{n}" for n in range(6)]).form()
    time.sleep(1.5)  # each node compares maps in its first second, and then every 5 to 15 s
    late = (cluster.leader() + 1) % 3
    others = [addr for n, addr in enumerate(cluster.addrs[:3]) if n != late]
    if not CONTROL:
        cluster.children[late].send_signal(signal.SIGSTOP)
        system(
            "nft",
            "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; "
            f"add rule inet cut out tcp dport {cluster.addrs[late].split(':')[1]} reject with tcp reset",
        )
    run(
        "cluster",
        "add-partition",
        *(f"z{z}={addr}" for z, addr in enumerate(cluster.addrs[3:])),
        "--addr",
        ",".join(others),
    )
    client = spawn(
        "apply",
        "--addr",
        ",".join([*others, cluster.addrs[late]]),
        "--partition",
        1,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )

    def send() -> Json:
        client.stdin.write(
            lines(
                [
                    {
                        "id": {"client": "api-7", "n": 1},
                        "ops": [{"op": "add", "shard": 1, "key": "n", "by": 1}],
                    }
                ]
            ).encode()
        )
        client.stdin.flush()
        return next_line(client) or {}

    first = send()
    need("seq" in first, f"no commit: {first}")
    nodes = run("status", "--addr", ",".join(others), "--partition", 1)[0]["nodes"]
    system("nft", "flush ruleset")
    cluster.children[late].send_signal(signal.SIGCONT)
    time.sleep(0.5)
    cluster.kill(
        cluster.addrs.index(next(node["addr"] for node in nodes if node["role"] == "leader"))
    )
    time.sleep(0.05)
    retry = send()
    for node in cluster.nodes:
        cluster.kill(node)
    return first, retry


for number in range(2 if CONTROL else 6):
    first, retry = attempt(number)
    if retry != first and retry.get("error") != "unknown":
        break
verdict(
    retry == first or retry.get("error") == "unknown",
    f"in attempt {number + 1} the commit was saved as seq {first['seq']}, and the same line then got {retry}",
)
