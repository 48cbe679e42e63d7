"""A certificate that is limited to a group may use that group, and learn where nodes and ranges are (Q248).

Such a writer makes an identity in the manual's two ways, and sends a conditional commit under the first.
With `control` it has the role `write`.
"""

import sys

from pools import start_secure_pool, tls_flags

import shardroot
from rig import TMP, call, run, verdict

certs, name = TMP / "certs", "write" if "control" in sys.argv else "acme"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
addr = start_secure_pool(certs)
tls = shardroot.Tls(*(str(certs / it) for it in ("ca.pem", f"{name}.pem", f"{name}.key")))
with shardroot.Client(addr, tls=tls) as client:
    acme = client.group("acme")
    acme.commit(shardroot.Commit().put("", "k", "1"))
    try:
        acme.commit(
            shardroot.Commit().if_present("", "k").put("", "k", "2"), acme.identity("api-7", 1)
        )
        heard = "a receipt"
    except shardroot.Error as error:
        heard = f"{type(error).__name__}: {error}"
located = call("locate", "--addr", addr, "--group", "acme", *tls_flags(certs, name))
verdict(
    heard == "a receipt" and '"born"' in located.stdout,
    f"`identity` gave {heard}; `locate --group` gave {(located.stdout or located.stderr)[:100]}",
)
