"""An interrupted `retention set` must not land behind a `retention remove` of that rule (cli.md).

The operator mistypes an age as 1s, the network fails just as that commit is sent, and the command is
interrupted. `retention remove` says that there is no such rule. Then TCP sends
again. With `control` the operator runs `retention set --after 30d` instead, and then removes that.
"""

from isolation import isolate

isolate(network=True)

import signal
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, need, run, spawn, system, verdict, within

OPERATOR = 61000  # The group id of the first command, which tells its packets apart.
KEYS = "m" * 600 + "/"  # So the commit's packet is its only long one.

signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job would inherit none.
system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1, replicas=3).form()
group = *pool.at, "--group", "acme"
rule = *group, "--keys", KEYS
run("put", *group, "k", "v")
(TMP / "rules").write_text(f"""table ip cut {{
    set ports {{ type inet_service; flags dynamic; }}
    set down {{ type inet_proto; flags dynamic; }}
    chain out {{ type filter hook output priority 0;
        meta skgid {OPERATOR} meta length > 600 add @down {{ ip protocol }}
        meta skgid {OPERATOR} add @ports {{ tcp sport }}
    }}
    chain in {{ type filter hook input priority 0;
        ip protocol @down tcp sport @ports drop
        ip protocol @down tcp dport @ports drop
    }}
}}""")
system("nft", "-f", TMP / "rules")
operator = "setpriv", f"--regid={OPERATOR}", "--clear-groups"
first = spawn("retention", "set", *rule, "--after", "1s", wrap=operator)
listing = ["nft", "list", "set", "ip", "cut", "down"]
need(within(30, lambda: "elements" in rig.launch.call(listing).stdout), "the network never failed")
time.sleep(7.5)  # TCP next sends at about 13 s.
first.send_signal(signal.SIGINT)
need(first.wait(30) != 0, "the first command went through")

if "control" in sys.argv:
    run("retention", "set", *rule, "--after", "30d")
said = call("retention", "remove", *rule)
need(said.returncode == 0 or "retention list" in said.stderr, said.stderr)


def ages() -> list[str]:
    return [it["after"] for it in run("retention", "list", *group)]


before = ages()
need("1s" not in before, "the commit was not held up")
run("put", *group, f"{KEYS}message", "keep me")
system("nft", "delete table ip cut")
is_lost = within(25, lambda: run("get", *group, f"{KEYS}message")[0]["value"] is None, 0.5)
verdict(ages() == before and not is_lost, f"rules {before} became {ages()}; key deleted: {is_lost}")
