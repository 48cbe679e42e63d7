"""A pooled partition's backup is restored. A dump of all its groups must have their keys, or fail.
With `control` it is given `--sealed`.
"""

import sys

from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within

pool = Pool(partitions=1).form()
seq = run("put", *pool.at, "--group", "acme", "m/1", "hi")[0]["seq"]
backup = ("backup", "--dir", pool.dirs[0], "--to", TMP / "place")
need(within(10, lambda: run(*backup)[0]["seq"] >= seq), "no backup has the commit")
run("restore", "--from", TMP / "place", "--dir", TMP / "restored")
done = call("dump", "--dir", TMP / "restored", "--groups", *["--sealed"] * ("control" in sys.argv))
keys = [line["key"] for line in parse(done.stdout) if "key" in line]
verdict(done.returncode or keys, f"the dump exits {done.returncode} with the keys {keys}")
