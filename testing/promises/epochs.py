"""An operator's overrides drop saved commits. Nobody may take the new history for the old."""

from functools import partial
from signal import SIGCONT, SIGSTOP
from time import sleep

from actors import Session
from machine import Node, Rig, comes_true, wait_until
from record import Json, digest
from scenarios import Plan, Scenario, Story

GET: Json = {"get": {"shard": 0, "key": "lost/00"}}
EMPTY: Json = {"ops": []}


def put(key: str) -> Json:
    return {"ops": [{"op": "put", "shard": 0, "key": key, "value": key.partition("/")[0]}]}


def keys(era: str, count: int) -> list[str]:
    return [f"{era}/{n:02}" for n in range(count)]


def target(nodes: list[Node], partition: int) -> list[str]:
    return ["--addr", ",".join(node.addr for node in nodes), "--partition", str(partition)]


class OldEpoch:
    """Twenty commits and their backup, and everyone who holds a position among them."""

    def __init__(self, rig: Rig, node: Node, where: list[str]) -> None:
        self.rig, self.place = rig, rig.home / "backups"
        apply = ["apply", *where, "--timeout", "10s"]
        self.clients = [Session(rig, *apply), Session(rig, *apply, "--follower-reads")]
        self.observers: list[Session] = []
        self.asleep: list[Session] = []
        self.feeds = [Session(rig, "watch", *where, "--from", 0, "--timeout", "60s")]
        self.head = [self.clients[0].ask(put(key)) for key in keys("old", 20)][-1]
        self.clients[1].ask(GET)  # This one never sees a commit that is to be lost.
        wait_until("the feed", lambda: len(self.feeds[0].lines) == 20)
        self.cursor = self.feeds[0].lines[4]["cursor"]
        sleep(1.1)  # An observer may lag by a second.
        self.backup = rig.run("backup", "--dir", node.dir, "--to", self.place)[0]["backup"]

    def observe(self, node: Node) -> None:
        """Of each kind of observer, one keeps looking and one sleeps through the override."""
        for _ in range(2):
            self.observers.append(Session(self.rig, "observe", "--dir", node.dir, "--follow"))
            self.feeds.append(Session(self.rig, "watch", "--dir", node.dir, "--from", 0))
        wait_until("the observers", lambda: all(s.lines for s in self.observers + self.feeds))
        self.asleep = [self.observers[-1], self.feeds[-1]]
        for session in self.asleep:
            session.process.send_signal(SIGSTOP)

    def save_what_is_lost(self, node: Node) -> None:
        for key in keys("lost", 5):
            assert "seq" in self.clients[0].ask(put(key))
        sleep(1.1)
        self.rig.run("backup", "--dir", node.dir, "--to", self.place)

    def check(self, node: Node, where: list[str]) -> None:
        """Takes the new epoch past every old `seq`, so that only the epoch tells them apart."""
        rig, news = self.rig, [put(key) for key in keys("new", 40)]
        receipts = rig.run("apply", *where, "--in-flight", 1, given=news)
        for session in self.asleep:
            session.process.send_signal(SIGCONT)
        self.check_clients()
        fresh = comes_true(10, lambda: not rig.attempt("dump", "--dir", node.dir)[0])
        rig.fact("Epochs: a new observer is fresh", fresh=fresh)
        sleep(1.1)
        self.check_observers(node, where)
        self.check_contents(where)
        backup = rig.run("backup", "--dir", node.dir, "--to", self.place)[0]
        for receipt, which in ((receipts[-1], []), (self.head, ["--backup", self.backup])):
            root = self.restore(f"restored-{len(which)}", *which)
            rig.fact("Epochs: backups reach both", root=root, expected=receipt["root"])
        reused = receipts[2]  # A lost commit had this `seq` too.
        rig.fact(
            "Epochs: a bare seq never restores the old one",
            root=self.restore("restored-seq", "--seq", reused["seq"]),
            expected=reused["root"],
            covered=backup["from_seq"] <= reused["seq"],
        )

    def check_clients(self) -> None:
        for client in self.clients:
            for request in (GET, put("intruder/0"), EMPTY, {"reads": [GET]}):
                self.rig.fact("Epochs: a running client gets errors", result=client.ask(request))

    def check_observers(self, node: Node, where: list[str]) -> None:
        rig = self.rig
        for source in (where, ["--dir", str(node.dir)]):
            complaint, output = rig.attempt("watch", *source, "--from", self.cursor, "--no-follow")
            rig.fact("Epochs: a cursor is refused", complaint=complaint, output=output)
        comes_true(70, lambda: all(feed.process.poll() is not None for feed in self.feeds))
        for feed in self.feeds:
            feed.reader.join(1)
            values = sorted({op["value"] for line in feed.lines for op in line["ops"]})
            name = "Epochs: a running feed shows nothing new"
            rig.fact(name, exit=feed.process.poll(), values=values)
        for lines in (observer.lines for observer in self.observers):
            highest = max(line["seq"] for line in lines)
            name = "Epochs: a running observer says replaced"
            rig.fact(name, last=lines[-1], highest=highest, old_seq=self.head["seq"])

    def restore(self, name: str, *which: object) -> str | None:
        """The root that it gives, unless it fails."""
        where = ["--from", self.place, "--dir", self.rig.home / name]
        complaint, output = self.rig.attempt("restore", *where, *which)
        return None if complaint else output[0]["root"]

    def check_contents(self, where: list[str]) -> None:
        complaint, output = self.rig.attempt("dump", *where)
        expected = [(0, key, key[:3]) for key in keys("new", 40) + keys("old", 20)]
        self.rig.fact(
            "Epochs: contents are the survivor's, then the new",
            complaint=complaint,
            contents=digest((e["shard"], e["key"], e["value"]) for e in output[1:]),
            expected=digest(expected),
        )


def ask(rig: Rig, where: list[str], request: Json) -> Json:
    complaint, output = rig.attempt("apply", *where, "--timeout", "2s", given=[request])
    return output[0] if output else {"error": complaint}


def check_old_node(rig: Rig, node: Node, partition: int) -> None:
    """It may send a client on to the new nodes, but must not answer itself."""
    served = node.ready.wait(5)
    result = ask(rig, target([node], partition), {"get": {"shard": 0, "key": "new/00"}})
    rig.fact("Epochs: an old node never serves", served=served, result=result)


def forced(scenario: Scenario, how: str) -> None:
    """Two nodes are lost: `ahead` of the survivor, or just `dead`, `paused` or `emptied`."""
    rig = scenario.rig
    scenario.create()
    *gone, survivor = scenario.by_role()
    old = OldEpoch(rig, survivor, rig.target())
    old.observe(survivor)
    if how == "ahead":
        survivor.stop()
        old.save_what_is_lost(gone[0])
    for node in gone:
        if how == "paused":
            node.send(SIGSTOP)
        else:
            node.stop()
    if how == "ahead":
        survivor.start()
    if how == "emptied":
        for node in gone:
            node.swap_dir(None)
        scenario.start(gone)
    sleep(2)
    force = ["cluster", "force-recover", "--partition", 0, *rig.target()]
    rig.attempt(*force)  # Without the flag it only explains.
    for request in (GET, EMPTY):
        rig.fact("Replicated: a lone survivor waits", result=ask(rig, rig.target(), request))
    off = ",".join(node.addr for node in gone)
    rig.run(*force, "--accept-data-loss", "--one-copy", "--off", off)
    old.check(survivor, rig.target())
    if how == "ahead":
        gone[0].start()
        check_old_node(rig, gone[0], 0)
    if how == "paused":  # These two are a majority of the old epoch, until they hear of the new.
        for node in gone:
            node.ready.clear()
            node.send(SIGCONT)
        check_old_node(rig, gone[0], 0)
    for node in [] if how == "emptied" else gone:
        node.stop()
        new = scenario.new_node()
        new.start()
        rig.run("cluster", "replace", node.addr, new.addr, "--addr", survivor.addr)
        rig.nodes[rig.nodes.index(node)] = new
    scenario.heal()
    survivor.stop()
    old.check_contents(rig.target())


def recreated(scenario: Scenario) -> None:
    """All three machines of partition 1 are gone, and a backup seeds three others."""
    rig = scenario.rig
    scenario.create()

    def add(nodes: list[Node], *flags: object) -> None:
        scenario.start(nodes)
        zones = [f"zone{n}={node.addr}" for n, node in enumerate(nodes)]
        add = ["cluster", "add-partition", *zones, *flags, *rig.target()]
        wait_until("the partition", lambda: not rig.attempt(*add)[0])
        wait_until("its nodes", lambda: all(node.ready.is_set() for node in nodes))

    gone, new = ([scenario.new_node() for _ in range(3)] for _ in range(2))
    add(gone, "--shards", scenario.plan.shards)
    bystander, where = Session(rig, "apply", *rig.target()), target(rig.nodes, 1)
    bystander.ask(put("other/0"))
    old = OldEpoch(rig, gone[0], where)
    old.save_what_is_lost(gone[0])
    for node in gone:
        node.stop()
    rig.run("restore", "--from", old.place, "--dir", new[0].dir, "--backup", old.backup)
    add(new, "--recreate", 1, "--off", ",".join(node.addr for node in gone))
    old.check(new[0], where)
    rig.fact("Epochs: another partition goes on", result=bystander.ask(put("other/1")))
    scenario.start(gone)  # With all three back, only the news can stop them.
    check_old_node(rig, gone[0], 1)
    for node in gone:
        assert node.process
        rig.fact("Epochs: a recreated partition's old node exits", exit=node.process.poll())
    old.check_contents(where)


THREE = Plan(3, "folder", 4, "", [])
STORIES: dict[str, Story] = {
    **{
        f"forced-{how}": (partial(forced, how=how), THREE)
        for how in ("ahead", "dead", "paused", "emptied")
    },
    "recreated": (recreated, THREE),
}
