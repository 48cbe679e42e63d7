"""P72: one partition's trouble stays in that partition. Its arguments are a VICTIM and a STATE.

The victim is 0, 1 or `catalogue`. It is `killed`, `silent`, `recovered` by force, `restored` from a
backup, `emptied` or `retired`; a catalogue is never restored or retired. Partition 2's groups must
then work in every way, for clients that had used the victim, for idle ones and for new ones. With
SHARDROOT_JS, TypeScript's are among them. With `control` nothing happens to partition 0.
"""

import itertools
import os
import signal
import subprocess
import sys

from pools import Caller, Pool

from rig import TMP, await_listening, call, free_addrs, need, run, spawn, verdict, within
from shardroot import Client, Commit, Entries, Error, GroupChange, Unavailable

JS = """
const { Client, Commit } = await import(process.env.SHARDROOT_JS);
const client = new Client(process.argv[1]);
for await (const name of (await import("node:readline")).createInterface(process.stdin)) {
  const group = client.group(name);
  const { seq } = await group.commit(new Commit().put("", "js", "v"));
  let keys = 0;
  for await (const { events } of group.follow({ snapshot: true })) if ((keys += events.length)) break;
  console.log((await group.get("", "js")).version === seq);
}
"""

victim, state = sys.argv[1:] if len(sys.argv) == 3 else ("0", "".join(sys.argv[1:]) or "killed")
pool = Pool(*["--history", "20s"] * (state == "retired"), partitions=3, replicas=3).form()
crew = list(pool.nodes(3 if victim == "catalogue" else int(victim)))
ours, neighbour = pool.group_in(2), pool.group_in(2, "n")
everywhere = [pool.group_in(0), pool.group_in(1), ours]
numbers = itertools.count(1)


def blank_nodes() -> list[str]:
    addrs = free_addrs(3)
    for n, addr in enumerate(addrs):
        where = ("--cluster", pool.name, "--dir", TMP / f"new{n}", "--listen", addr)
        spawn("serve", *where, "--memory", "32MiB")
    await_listening(*addrs)
    return [f"z{n}={addr}" for n, addr in enumerate(addrs)]


def strike() -> None:
    loss = (*pool.at, "--accept-data-loss")
    if state == "silent":
        for n in crew:
            pool.children[n].send_signal(signal.SIGSTOP)
    elif state == "retired":
        pool.retire(int(victim))
    elif state == "recovered":
        pool.kill(*crew[1:])
        force = ("cluster", "force-recover", "--partition", victim, *loss)
        need(within(60, lambda: call(*force).returncode == 0, 0.5), "it does not recover")
    elif state != "control":
        if state == "restored":
            run("backup", "--dir", pool.dirs[crew[0]], "--to", TMP / "backup", "--allow-stale")
            run("restore", "--from", TMP / "backup", "--dir", TMP / "new0")
        pool.kill(*crew)
        if state != "killed" and victim == "catalogue":
            run("cluster", "add-catalogue", "--recreate", *blank_nodes(), *pool.at)
        elif state != "killed":
            kind = ["--groups"] * (state == "emptied")
            run("cluster", "add-partition", "--recreate", victim, *blank_nodes(), *loss, *kind)


def shows(source: Client, kind: type, cursor: str | None) -> bool:
    """Whether a feed gives an event of our group, though another partition's errors end it."""
    for _ in range(3):
        try:
            for batch in itertools.islice(source.follow(cursor, snapshot=True), 1000):
                cursor = batch.cursor
                if any(isinstance(it, kind) and it.group == ours.encode() for it in batch.events):
                    return True
        except Unavailable:
            continue
    return False


class Users:
    """A client in each language."""

    def __init__(self) -> None:
        self.python, self.rust, self.js = Client(pool.at[1]), Caller(*pool.at), None
        if "SHARDROOT_JS" in os.environ:
            argv, pipe = ["node", "--input-type=module", "-e", JS, pool.at[1]], subprocess.PIPE
            self.js = subprocess.Popen(argv, stdin=pipe, stdout=pipe, bufsize=0)

    def touch(self, name: str) -> dict[str, bool]:
        seq = self.python.group(name).commit(Commit().put("", "k", "v")).seq
        works = {
            "Rust's read": self.rust.ask({"group": name, "get": {"key": "k"}}).get("version") == seq
        }
        put = {"op": "put", "key": "rust", "value": "v"}
        works["Rust's commit"] = "root" in self.rust.ask({"group": name, "ops": [put]})
        if self.js:
            self.js.stdin.write(f"{name}\n".encode())
            works["TypeScript"] = self.js.stdout.readline() == b"true\n"
        return works

    def use(self) -> dict[str, bool]:
        works, group, n = self.touch(ours), self.python.group(ours), next(numbers)
        cursor = next(group.follow()).cursor
        commit = Commit().put("", f"brief{n}/", "v").set_retention(f"brief{n}/", 1)
        commit.send(neighbour, Commit().put("", f"letter{n}", "v"))
        identity = group.identity("own", n)
        receipts = [group.commit(commit, identity).seq for _ in range(2)]
        works["a repeat"] = receipts[0] == receipts[1]
        works["a feed"] = shows(group, GroupChange, cursor)
        works["a snapshot"] = shows(group, Entries, None)
        works["the pool's snapshot"] = shows(self.python, Entries, None)
        works["a letter"] = within(60, lambda: self.python.group(neighbour).get("", f"letter{n}"))
        works["expiry"] = within(90, lambda: not group.get("", f"brief{n}/"))
        works["a dump"] = call("dump", *pool.at, "--group", neighbour).returncode == 0
        return works


users = {"old": Users(), "idle": Users()}
need(all(all(users["old"].touch(name).values()) for name in everywhere), "the pool does not work")
strike()
users["new"], faults = Users(), []
for age, each in users.items():
    try:
        faults += [f"{age}: {what}" for what, works in each.use().items() if not works]
    except Error as error:
        faults.append(f"{age}: {error!r}")
if state in ("killed", "silent") and victim != "catalogue":
    lost = call("get", *pool.at, "--timeout", "5s", "--group", everywhere[int(victim)], "k")
    if lost.returncode == 0 or f"partition {victim}" not in lost.stderr:
        faults.append(f"the victim's own group: {lost.stderr.strip()}")
verdict(not faults, f"with {victim} {state}, these fail: {faults or 'none'}")
