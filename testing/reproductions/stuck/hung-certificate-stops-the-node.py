"""A node should keep its last valid certificates while a read of their files hangs.

A FIFO stands in for a hung volume. The control removes the file.
"""

import os
import time

from rig import TMP, call, need, run, serve, verdict


def serves(name, spoil):
    def tls(role):
        cert, key = certs / f"{role}.pem", certs / f"{role}.key"
        return ["--tls-ca", certs / "ca.pem", "--tls-cert", cert, "--tls-key", key]

    def saves():
        put = ["put", "--addr", addr, "--shard", 1, "k", "v", *tls("write")]
        return not call(*put, wrap=["timeout", 10]).returncode

    certs = TMP / f"{name}-certs"
    run("certs", "--dir", certs, "--hosts", "127.0.0.1")
    _, addr = serve(TMP / name, "--shards", 4, *tls("peer"))
    need(saves(), "the first put failed")
    (certs / "peer.key").unlink()
    spoil(certs / "peer.key")
    time.sleep(1)
    return saves() and saves()


need(serves("missing", lambda _: None), "the control failed")
served = serves("hung", os.mkfifo)
verdict(served, f"while a certificate file hangs, commits {'go on' if served else 'stop'}")
