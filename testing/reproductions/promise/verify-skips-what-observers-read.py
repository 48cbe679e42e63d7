"""After an expiry, observers read an older root than the node does. If a file that only that root
needs is damaged, so that their reads fail, `verify` must name it.
"""

import secrets
import time

from rig import TMP, call, need, run, serve, verdict, within


def has_it(*source: object) -> bool:
    return "SECRET" in call("get", *source, "--shard", 1, "m/1").stdout


store = TMP / "s"
_, addr = serve(store, "--shards", 4)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "5s")
run("put", "--addr", addr, "--shard", 1, "m/1", "SECRET" + secrets.token_hex(50_000))
run("compact", "--addr", addr)
[table] = (it for it in store.glob("tables/*.table") if b"SECRET" in it.read_bytes())
need(within(30, lambda: not has_it("--addr", addr)), "no expiry")
time.sleep(10)
need(has_it("--dir", store), "the root is not kept")
need(call("verify", "--dir", store).returncode == 0, "the control failed")
table.write_bytes(table.read_bytes().replace(b"SECRET", b"secret"))
need(call("get", "--dir", store, "--shard", 1, "m/1").returncode, "the damage did not show")
checked = call("verify", "--dir", store)
is_named = checked.returncode != 0 and table.name in checked.stdout
verdict(is_named, f"verify named the table that observers cannot read: {is_named}")
