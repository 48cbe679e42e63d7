"""A hold must not stall other groups (bugs 1795 and 1838), whose commits "do no more work" (holds.md).

A chat has 600,000 short messages. With each new one its service also deletes those that are too old, by
retention.md's `delete_range` with `before_seq`. None is. It sends 20 a second, and waits for at most 8.
Another group's commits are timed meanwhile. With `control` the chat's group has no hold.
"""

import statistics
import subprocess
import sys
import threading
import time

from pools import Pool

from rig import lines, next_line, run, spawn, verdict
from shardroot import Client, Commit

pool = Pool(partitions=1)
pool.kill()
for n, addr in enumerate(pool.addrs):  # With the default memory, so all is cached.
    pool.children[n] = spawn(
        "serve", "--cluster", pool.name, "--dir", pool.dirs[n], "--listen", addr
    )
pool.form()
acme, other = (Client(pool.at[1]).group(it) for it in ("acme", "other"))
old = acme.commit(Commit().put("c/9", "title", "t")).seq
for batch in range(60):
    commit = Commit()
    for n in range(10_000):
        commit.put("c/9", f"m/{batch:02}{n:05}", "hello")
    acme.commit(commit)
if "control" not in sys.argv:
    run("legal-hold", "set", *pool.at, "--group", "acme", "--name", "case", "--no-wait")


def timed(seconds: float) -> list[float]:
    found, end = [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        other.commit(Commit().put("", "k", "v"))
        found.append(1000 * (time.monotonic() - began))
    return found


def chat(nth: int) -> None:
    flags = *pool.at, "--group", "acme"
    child = spawn("apply", *flags, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    trim = {"op": "delete_range", "lane": "c/9", "prefix": "m/", "before_seq": old + 1}
    request = lines(
        [{"ops": [{"op": "append", "lane": "c/9", "prefix": "m/", "value": "hi"}, trim]}]
    )
    time.sleep(nth / 20)
    while not ended.is_set():
        began = time.monotonic()
        child.stdin.write(request.encode())
        child.stdin.flush()
        answers.append(next_line(child).get("error", "saved"))
        ended.wait(began + 0.4 - time.monotonic())


before, ended, answers = timed(4), threading.Event(), []
threads = [threading.Thread(target=chat, args=(n,)) for n in range(8)]
for it in threads:
    it.start()
time.sleep(2)
during = timed(8)
ended.set()
for it in threads:
    it.join()
usual, now = map(statistics.median, (before, during))
verdict(
    now < 20 * usual,
    f"another group's median commit took {usual:.1f} ms, and {now:.1f} ms beside {len(answers) / 10:.0f} "
    f"of the chat's a second, which were {set(answers)}",
)
