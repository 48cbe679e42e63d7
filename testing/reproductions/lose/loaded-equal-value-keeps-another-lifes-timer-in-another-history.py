"""deletion.md: "`--overwrite` deletes a key and puts it in one commit, so it has the dump's timer or none."

A group is copied to a second cluster in two passes. Between them its status "away", which had 8 s left, is
deleted and set again for an hour. The second pass must give the copy that hour. With `restored` there is one
cluster, which is restored to a backup of the first life, and then gets its own later dump. With `control`
the second status has another text.
"""

import subprocess
import sys

from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within
from shardroot import Client, Commit

LIFE = 12 if "restored" in sys.argv else 8
backups = TMP / "backups"
backups.mkdir()
flags = ("--backup-to", backups, "--backup-every", "1s") if "restored" in sys.argv else ()
source = Pool(*flags, partitions=1).form()
target = None if "restored" in sys.argv else Pool(partitions=1, name="new").form()
acme = Client(source.at[1]).group("acme")


def dump(pool: Pool) -> str:
    return call("dump", *pool.at, "--group", "acme").stdout


def load(text: str) -> None:
    run("load", *target.at, "--group", "acme", "--overwrite", stdin=text)


for n in range(50):  # The older cluster has had more commits.
    acme.commit(Commit().put("c/9", f"m/{n}", "hi"))
acme.commit(Commit().put("u/eve", "status", "away", expire_after=LIFE))
if target:
    load(dump(source))
else:
    kept = TMP / "kept"
    saved = "dump", "--from", backups, "--group", "acme"
    need(within(8, lambda: "away" in call(*saved).stdout, 0.2), "no backup")
    need(within(2, lambda: not subprocess.call(["cp", "-aT", backups, kept])), "no copy")
acme.commit(Commit().delete("u/eve", "status"))
text = "busy" if "control" in sys.argv else "away"
acme.commit(Commit().put("u/eve", "status", text, expire_after=3600))
second = dump(source)
if not target:
    source.kill()
    target = Pool(partitions=1)
    run("cluster", "restore", "--from", kept, target.topology, "--take-over")
copy = Client(target.at[1]).group("acme")
need(copy.get("u/eve", "status"), "the first life has ended already")
load(second)
left = [it["expire_after"] for it in parse(dump(target)) if "expire_after" in it]
is_gone = within(LIFE + 2, lambda: not copy.get("u/eve", "status"), 0.3)
verdict(
    not is_gone,
    f"the dump gave the status an hour; after the load it had {left}, and is gone: {is_gone}",
)
