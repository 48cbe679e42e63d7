"""What gets written: traces the system calls of idle nodes, of commits and of observers."""

import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from signal import SIGINT, SIGTERM
from time import monotonic, sleep

from machine import Rig, comes_true, end, wait_until
from record import MIB, Json
from scenarios import PLAIN, Plan, Scenario, Story

CALLS = (
    "trace=/write|sync|trunc|fallocate|rename|link|mkdir|rmdir|creat|chmod|utime"
    "|copy_file_range|io_uring_enter|process_vm,openat,mmap"
)
# A checkpoint is due within 10 s of the last commit.
SETTLED = 11


def fingerprint(rig: Rig) -> set[tuple[str, int, int]]:
    """Also catches a write that no traced call shows."""
    paths = [path for node in rig.nodes for path in node.dir.rglob("*")]
    try:
        return {(str(path), path.stat().st_size, path.stat().st_ctime_ns) for path in paths}
    except FileNotFoundError:
        return fingerprint(rig)


def mapped(rig: Rig) -> set[str]:
    """The stores' files that a node could write to with no call that names them."""
    pids = [node.process.pid for node in rig.nodes if node.process and node.process.poll() is None]
    lines = [line for pid in pids for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    return {line.split(maxsplit=5)[5] for line in lines if re.search(r" .w.s .*/store/", line)}


def settle(rig: Rig) -> None:
    last, since = fingerprint(rig), monotonic()

    def is_still() -> bool:
        nonlocal last, since
        if last != (now := fingerprint(rig)):
            last, since = now, monotonic()
        return monotonic() - since > SETTLED

    wait_until("the nodes to stop writing", is_still)


class Trace:
    """Runs `strace`, and tells which of the stores' files were changed or synced."""

    def __init__(self, rig: Rig, *what: object) -> None:
        self.rig, self.before, self.log = rig, fingerprint(rig), rig.home / "trace"
        self.mapped = mapped(rig)
        argv = ["strace", "-f", "-y", "-s", "0", "-e", CALLS, "-o", self.log, *what]
        nothing = subprocess.DEVNULL
        with (rig.home / "strace.log").open("wb") as errors:
            self.process = rig.cleanup.start(argv, stdin=nothing, stdout=nothing, stderr=errors)

    def touched(self) -> set[str]:
        """A file counts as touched if it is mapped for writing at any time."""
        found = {path for path, _, _ in self.before ^ fingerprint(self.rig)} | self.mapped
        for line in self.log.read_text().splitlines():
            if re.search(r" (sync|syncfs|msync|io_uring_enter)\(", line):
                found.add(line)
            elif " readlink(" not in line and ("openat" not in line or "O_TRUNC" in line):
                found.update(re.findall(re.escape(str(self.rig.home)) + r'/\S+?/store[^>"]*', line))
        return {path.partition("/store")[2].lstrip("/") or path for path in found}


def touched_by_nodes(rig: Rig, during: Callable[[], object]) -> set[str]:
    pids = [node.process.pid for node in rig.nodes if node.process]
    trace = Trace(rig, *(f"-p{pid}" for pid in pids))
    said = rig.home / "strace.log"
    wait_until("strace", lambda: all(f"{pid} attached" in said.read_text() for pid in pids))
    during()
    end(trace.process, SIGINT)
    return trace.touched()


def check_writes_nothing(rig: Rig, name: str, *args: object) -> None:
    trace = Trace(rig, rig.binary, *args)
    status = trace.process.wait()
    rig.tally.check(name, not status and not trace.touched(), args, status, trace.touched())


def puts(shards: list[int]) -> Json:
    return {"ops": [{"op": "put", "shard": shard, "key": "k", "value": "v"} for shard in shards]}


def shards_of(paths: set[str]) -> set[int]:
    named = (re.search(r"(logs|tables)/(\d+)-", path) for path in paths)
    return {int(match[2]) for match in named if match}


def are_files_of(shards: set[int], paths: set[str]) -> bool:
    folders = {Path(path).parts[0] for path in paths}
    return shards_of(paths) == shards and folders <= {"logs", "tables", "commits", "manifests"}


def run(scenario: Scenario) -> None:
    rig, plan = scenario.rig, scenario.plan
    check, store = rig.tally.check, rig.nodes
    scenario.create()
    *written, new = rig.random.sample(range(plan.shards), 41)
    saved = {"id": {"client": "quiet", "n": 1}, **puts(written)}
    receipt = rig.run("apply", *rig.target(), given=[saved])[0]
    comes_true(10, lambda: not any(node.gauges()["replay_bytes"] for node in store))
    left = [node.gauges()["replay_bytes"] for node in store]
    rig.fact("Dirty only: a checkpoint follows in 10 s", replay_bytes=left)
    for shard in (written[0], new):
        proof = rig.run("prove", *rig.target(), "--shard", shard)[0]
        rig.fact("Roots: proofs lead to the root", **proof, returned=receipt["root"])
    settle(rig)
    files = shards_of({path for path, _, _ in fingerprint(rig)})
    check("Dirty only: an unwritten shard has no file", files == set(written), files)

    touched = touched_by_nodes(rig, lambda: sleep(3))
    check("Dirty only: an idle node writes nothing", not touched, touched)

    taken = {"shard": written[0], "key": "k", "absent": True}
    same = {"skip_unchanged": True, **puts(written)}
    empty = [{"ops": []}, saved, same, {"if": [taken], **puts([new])}] * 25
    results: list[Json] = []

    def send_empty() -> None:
        results.extend(rig.attempt("apply", *rig.target(), given=empty)[1])
        sleep(3)

    touched = touched_by_nodes(rig, send_empty)
    for result, expected in zip(results, [1, 1, 1, "conflict"] * 25, strict=True):
        right = result.get("seq", result.get("error")) == expected
        check("Dirty only: empty commits write nothing", right and not touched, result, touched)

    def send_invalid() -> None:
        put = {"op": "put", "shard": new, "key": "k", "value": "v"}
        for bad in (
            [put | {"key": "k" * 4097}],
            [put | {"value": "v" * (8 * MIB + 1)}],
            [put | {"value": "v" * 7 * MIB}] * 5,
            [put] * 100_000,
            [put | {"shard": plan.shards}],
        ):
            result = rig.attempt("apply", *rig.target(), given=[{"ops": [put, *bad]}])[1][0]
            rig.fact("Commits: one over a limit is invalid", **result)

    touched = touched_by_nodes(rig, send_invalid)
    check("Dirty only: invalid commits write nothing", not touched, touched)

    def send_one() -> None:
        rig.run("apply", *rig.target(), given=[puts([*written[:2], new])])
        settle(rig)

    touched = touched_by_nodes(rig, send_one)
    right = are_files_of({*written[:2], new}, touched)
    check("Dirty only: a commit touches only its shards", right, touched)

    def send_many() -> None:
        rig.run("apply", *rig.target(), "--in-flight", 1, given=[puts(written[2:5])] * 20)
        settle(rig)

    touched = touched_by_nodes(rig, send_many)
    right = are_files_of({*written[2:5]}, touched) and not mapped(rig)
    check("Dirty only: a commit touches only its shards", right, touched, mapped(rig))

    reads = ["observe", "status", "dump", "verify", "prove --shard 1", "get --shard 1 k"]
    reads += ["scan --shard 1", "watch --from 0 --no-follow", f"backup --to {rig.home}/backups"]
    for command in reads:
        name = "Observed: observers write nothing"
        check_writes_nothing(rig, name, *command.split(), "--dir", store[-1].dir)
    if plan.replicas == 1:
        store[0].stop(SIGTERM)
        name = "Dirty only: open and close write nothing"
        check_writes_nothing(rig, name, "apply", "--dir", store[0].dir)


STORIES: dict[str, Story] = {
    "quiet-lone": (run, Plan(1, "folder", 4096, "", [])),
    "quiet-plain": (run, Plan(1, "folder", 4096, PLAIN, [])),
    "quiet-three": (run, Plan(3, "folder", 4096, "", [])),
}
