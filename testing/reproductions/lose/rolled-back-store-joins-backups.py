"""A place should refuse a store that was rolled back and took another course, also once that
store's history has expired.
"""

import shutil

from rig import TMP, call, lines, need, parse, put, run, serve, verdict, within

store, place = TMP / "store", TMP / "place"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
shutil.copytree(store, TMP / "yesterday")
run("put", "--dir", store, "--shard", 2, "saved", "v")
run("backup", "--dir", store, "--to", place)

# The machine goes back to a snapshot, so the directory itself stays the same.
for entry in store.iterdir():
    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
shutil.copytree(TMP / "yesterday", store, dirs_exist_ok=True)
node, addr = serve(store, "--history", "4s")
for key in ("other", "more"):
    run("put", "--addr", addr, "--shard", 3, key, "v")
need(call("backup", "--dir", store, "--to", place).returncode, "it was not refused even at first")
need(
    within(60, lambda: call("watch", "--dir", store, "--from", 2, "--no-follow").returncode, 0.5),
    "its history did not expire",
)
later = call("backup", "--dir", store, "--to", place)
# The place is forked, so a restore must name its newest backup.
newest = max(it["backup"] for it in run("backup", "list", "--from", place))
run("restore", "--from", place, "--dir", TMP / "restored", "--backup", newest)
keys = [entry["key"] for entry in run("dump", "--dir", TMP / "restored")[1:]]
verdict(
    "saved" in keys and later.returncode,
    f"refused at first, the same command later prints {[(line['backup'], line['seq']) for line in parse(later.stdout)]} "
    f"as (backup, seq) and exits {later.returncode}; a restore then has the keys {keys}",
)
