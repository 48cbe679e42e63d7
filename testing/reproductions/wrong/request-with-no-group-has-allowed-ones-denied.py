"""`Denied` means that the certificate does not allow that request (python.md, Q248).

Eight threads share a client whose certificate is limited to `acme`, and commit and read there. Another
thread forgets the group. Only its requests may fail. With `control` it names a group that is not allowed.
"""

import collections
import contextlib
import sys
import threading
import time

from pools import start_secure_pool

import shardroot
from rig import TMP, need, run, verdict, within

certs, heard, ended = TMP / "certs", [], threading.Event()
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
tls = shardroot.Tls(*(str(certs / it) for it in ("ca.pem", "acme.pem", "acme.key")))
client = shardroot.Client(start_secure_pool(certs), tls=tls)
acme = client.group("acme")


def work(kind):
    while not ended.is_set():
        try:
            acme.commit(shardroot.Commit().add("", "n", 1)) if kind == "commit" else acme.get(
                "", "n"
            )
            heard.append((kind, "ok"))
        except shardroot.Error as error:
            heard.append((kind, type(error).__name__))


threads = [threading.Thread(target=work, args=(it,)) for it in ["commit", "get"] * 4]
for thread in threads:
    thread.start()
need(within(60, lambda: len(heard) > 100), "the allowed requests do not go on")
wrong, place = (client.group("news"), "") if "control" in sys.argv else (client, 0)
for _ in range(20):
    for mistake in (
        lambda: wrong.commit(shardroot.Commit().put(place, "k", "v")),
        lambda: wrong.get(place, "k"),
    ):
        with contextlib.suppress(shardroot.Error):
            mistake()
        time.sleep(0.1)
ended.set()
for thread in threads:
    thread.join()
failed = dict(collections.Counter(it for it in heard if it[1] != "ok"))
saved, counter = heard.count(("commit", "ok")), int(acme.get("", "n").value)
verdict(
    not failed,
    f"of {len(heard)} allowed requests these failed: {failed}; {saved} receipts, and the counter is {counter}",
)
