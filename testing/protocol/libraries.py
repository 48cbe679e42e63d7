"""Impatient callers of the three clients. Each appends rising numbers under its own name.

A record has a line for each commit: `name`, `group`, `n`, whether its condition `fails`, its
`first` answer, and any that another client got `again`. An answer is its kind, and a `seq` or a
message. A group of None stands for shard 7 of the plain partition 1.
"""

import json
import random
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path
from subprocess import PIPE

import rig
import shardroot

HERE = Path(__file__).resolve().parent
PARTITION, SHARD = 1, 7


def pipeline(name, addrs, groups, seconds, timeout):
    """One `apply` with many commits in flight, some under its own identities, and reads between."""
    printed, asked, ends = rig.TMP / f"{name}.jsonl", [], time.monotonic() + seconds
    flags = ["--addr", addrs] + ["--partition", PARTITION] * (groups == [None])
    flags += ["--follower-reads"] * (timeout != "20ms")
    for _ in range(20):  # It ends if no node answers its first call in time.
        child = rig.spawn(
            "apply", *flags, "--timeout", timeout, stdin=PIPE, stdout=printed.open("w"), stderr=None
        )
        if not rig.within(2, child.poll):
            break
    while time.monotonic() < ends:
        for _ in range(random.choice([1, 5, 30])):
            group, n, pick = random.choice(groups), len(asked) + 1, random.random()
            at = dict(lane=name) if group else dict(shard=SHARD)
            request = dict(ops=[dict(at, op="append", prefix=f"{name}/", value=str(n))])
            if pick < 0.03:
                request = dict(scan=dict(at, prefix=f"{name}/", reverse=True, limit=1))
            elif pick < 0.1:
                request["if"] = [dict(at, key="never", absent=False)]
            elif pick < 0.5:
                request["id"] = dict(client=f"{name}.{n % 2}", n=n)
            asked.append(dict(name=name, group=group, n=n, fails="if" in request, **request))
            child.stdin.write(
                rig.lines([request | dict(group=group) if group else request]).encode()
            )
        child.stdin.flush()
        time.sleep(0.1)
    child.stdin.close()
    child.wait()
    for line, got in zip(asked, rig.parse(printed.read_text()), strict=True):
        line["first"] = [got.get("error", "saved"), got.get("message", got.get("seq"))]
        line["entries"] = got.get("entries")
    return asked


class Libraries:
    def __init__(self, addrs, groups, seconds):
        def program(runner, script):
            printed = rig.TMP / f"{script}.jsonl"
            argv = runner, HERE / script, addrs, json.dumps(groups), str(seconds)
            assert not rig.cleanup.start(argv, stdout=printed.open("w")).wait(), script
            return rig.parse(printed.read_text())

        self.client, threads = shardroot.Client(addrs), ThreadPoolExecutor(5)
        self.jobs = [threads.submit(program, sys.executable, "send.py")]
        self.jobs += [threads.submit(program, "node", "send.mjs")]
        for it in "20ms", "300ms", "30s":
            self.jobs.append(threads.submit(pipeline, f"rs{it}", addrs, groups, seconds, it))

    @cached_property
    def lines(self):
        return [line for job in self.jobs for line in job.result(180)]

    def counts(self):
        commits = (it for it in self.lines if "scan" not in it)
        return dict(Counter(" ".join(it["first"][:1] + it.get("again", [])[:1]) for it in commits))

    def lies(self):
        saved = next(it for it in self.lines if it["first"][0] == "saved")
        for lie in ["saved", 0], ["refused", ""], ["unknown", ""]:
            yield [saved | dict(again=lie)]

    def judge(self, check):
        callers = defaultdict(list)
        for it in self.lines:
            callers[it["group"], it["name"]].append(it)
        for (group, name), lines in callers.items():
            source = self.client.group(group) if group else self.client.partition(PARTITION)
            lane = name if group else SHARD
            entries = source.scan(shardroot.Scan.prefix(lane, f"{name}/", limit=10**6)).entries
            numbers = [int(it.value) for it in entries]
            seqs = {int(it.value): it.version for it in entries}
            check("P181 P182 libraries: once, in order", numbers == sorted(seqs), group, name)
            for it in lines:
                if "scan" not in it:
                    judge_commit(it, seqs.get(it["n"]), check)
                elif it["entries"] is not None:
                    seen = max((int(entry["value"]) for entry in it["entries"]), default=0)
                    saved = (e["n"] for e in lines if "ops" in e and e["first"][0] == "saved")
                    holds = max((n for n in saved if n < it["n"]), default=0) <= seen < it["n"]
                    check("Libraries: a read in `apply` sees just the earlier lines", holds, it)


def judge_commit(line, seq, check):
    first, again = line["first"], line.get("again")
    check("P17 libraries: a failed condition applies nothing", not (line["fails"] and seq), line)
    for kind, more in filter(None, (first, again)):
        if kind == "saved":
            check("P1 P181 libraries: saved at its seq", more == seq, line, seq)
        elif kind not in ("unknown", "cancelled"):
            has_cause = kind == "refused" or (kind == "conflict" and line["fails"])
            check("P15 P16 libraries: unsaved for good", has_cause and not seq, line, seq)
    if again:
        check("Libraries: a patient look-up is decided", again[0] != "unknown", line, seq)
