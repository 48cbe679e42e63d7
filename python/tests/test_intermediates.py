"""Intermediates that `ca.pem` lists, and their dates."""

import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from conftest import RELOAD_SECONDS, SHARDROOT, Node, run
from shardroot import Tls

DAY = 86_400
READER = """
import sys, shardroot
client = shardroot.Client(sys.argv[1], tls=shardroot.Tls(*sys.argv[2:]), timeout=5)
print(client.get(0, "k"))
input()
try:
    client.get(0, "k")
except shardroot.Unavailable:
    print("unavailable")
"""


def sign(dir, name, subject, by, extensions, days):
    (dir / "extensions").write_text(extensions)
    request = run("openssl", "req", "-new", "-key", dir / f"{name}.key", "-subj", subject)
    issuer = "-CA", dir / f"{by}.pem", "-CAkey", dir / f"{by}.key", "-CAcreateserial"
    terms = "-days", str(days), "-extfile", dir / "extensions"
    pem = run("openssl", "x509", "-req", *issuer, *terms, input=request)
    (dir / f"{name}.pem").write_text(pem)
    return pem


@pytest.fixture
def site(processes, tmp_path):
    """A node under an intermediate that it neither lists nor presents, and a way to issue that."""

    def issue(days, name="middle", by="ca"):
        return sign(tmp_path, name, f"/CN={name}", by, "basicConstraints=CA:true", days)

    def trusting(*intermediates):
        (tmp_path / "mine.pem").write_text(ca.read_text() + "".join(intermediates))
        return Tls(tmp_path / "mine.pem", tmp_path / "write.pem", tmp_path / "write.key")

    run(SHARDROOT, "certs", "--dir", tmp_path)
    (tmp_path / "read.key").rename(tmp_path / "middle.key")
    (tmp_path / "admin.key").rename(tmp_path / "upper.key")
    issue(9)
    sign(tmp_path, "peer", "/CN=node/OU=peer", "middle", "subjectAltName=IP:127.0.0.1", 9)
    ca, cert, key = (tmp_path / name for name in ("ca.pem", "peer.pem", "peer.key"))
    node = Node(processes, tmp_path / "store", "--tls-ca", ca, "--tls-cert", cert, "--tls-key", key)
    return SimpleNamespace(addr=node.addr, issue=issue, trusting=trusting)


def test_one_that_has_expired_does_not_hide_its_renewal(site, connect):
    tls = site.trusting(site.issue(0), site.issue(1))
    time.sleep(1)
    assert connect(site.addr, tls=tls).get(0, "k") is None


@pytest.mark.parametrize("is_above", [False, True])
def test_a_connection_ends_with_one_that_only_the_client_knows(site, processes, clock, is_above):
    if is_above:
        tls = site.trusting(site.issue(1, "upper"), site.issue(9, by="upper"))
    else:
        tls = site.trusting(site.issue(1))
    argv = [*clock.wrap, sys.executable, "-uc", READER, site.addr, tls.ca, tls.cert, tls.key]
    reader = processes.start(argv, stdin=subprocess.PIPE)
    assert reader.stdout.readline() == "None\n"
    clock.shift(2 * DAY)
    time.sleep(RELOAD_SECONDS)
    assert reader.communicate("\n")[0] == "unavailable\n"
