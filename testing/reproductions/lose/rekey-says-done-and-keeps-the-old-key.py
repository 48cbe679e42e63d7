"""After `backup rekey` has succeeded, the old key may be removed (backup.md).

The operator adds the new key below the old one, as `>>` does, and not above it. `rekey` must fail, or
the new key must open the backups. With `control` the new key is above.
"""

import secrets
import sys

from pools import Pool

from rig import TMP, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
old, new, key = secrets.token_hex(32), secrets.token_hex(32), TMP / "backup.key"
key.write_text(f"{old}\n")
pool = Pool(
    "--backup-to", backups, "--backup-every", "1s", "--backup-key", key, partitions=1
).form()
run("put", *pool.at, "--group", "acme", "k", "v")
source = "--from", backups, "--backup-key", key


def dump():
    return call("dump", *source, "--group", "acme")


need(within(30, lambda: dump().returncode == 0, 0.5), "there is no backup")

key.write_text(f"{new}\n{old}\n" if "control" in sys.argv else f"{old}\n{new}\n")
rekeyed = call("backup", "rekey", *source)
if rekeyed.returncode:
    verdict(dump().returncode == 0, f"it is refused: {rekeyed.stderr}")
key.write_text(f"{new}\n")
done = dump()
verdict(
    done.returncode == 0,
    f"`rekey` exits 0, prints {rekeyed.stdout[:11]}… and warns {rekeyed.stderr!r}. Without the old key, "
    f"a restore exits {done.returncode} {done.stderr.splitlines()[-1] if done.returncode else ''}",
)
