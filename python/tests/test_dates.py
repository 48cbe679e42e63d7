"""A caller's clock that is ahead does not make `seq_at` late, however long the call waits."""

import signal
import threading
import time

import pytest

from shardroot import Commit


@pytest.mark.parametrize("outage", ["pause", "restart"])
def test_a_wait_does_not_make_seq_at_late(node, connect, monkeypatch, outage):
    real_time = time.time
    monkeypatch.setattr(time, "time", lambda: real_time() + 3600)
    client = connect(node.addr)
    old = client.commit(Commit().put(1, "old", "")).seq
    date = time.time()
    time.sleep(1.5)
    client.commit(Commit().put(1, "new", ""))
    time.sleep(0.3)
    if outage == "pause":
        node.process.send_signal(signal.SIGSTOP)
        back = threading.Timer(2, node.process.send_signal, [signal.SIGCONT])
    else:
        node.stop(signal.SIGTERM)
        back = threading.Timer(2, node.start)
    back.start()
    assert client.seq_at(date) <= old
    back.join()
