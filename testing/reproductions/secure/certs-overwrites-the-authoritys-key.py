"""`certs` should never replace an authority's private key, of which there is one copy.

`ca.pem` is moved to where the node reads it, and `certs` is run again to renew. With `control` it
is copied there.
"""

import shutil
import sys

from rig import TMP, call, run, verdict

certs, live = TMP / "certs", TMP / "live"
live.mkdir()
run("certs", "--dir", certs)
key = (certs / "ca.key").read_bytes()
(shutil.copy if sys.argv[1:] == ["control"] else shutil.move)(certs / "ca.pem", live / "ca.pem")
again = call("certs", "--dir", certs)
is_kept = any(file.read_bytes() == key for file in certs.iterdir())
verdict(
    is_kept,
    f"certs exited {again.returncode} and warned {again.stderr!r}; the authority's key is {'kept' if is_kept else 'gone'}",
)
