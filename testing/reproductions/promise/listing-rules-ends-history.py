"""`retention list --dir` on a stopped node should not throw away the history that the node was told
to keep.

It opens the store as a writer with the default `--history`, so feeds and the next backup lose their
commits. Needs root, for a small disk.
"""

from isolation import isolate

isolate()

from rig import TMP, call, fill, mount, need, run, serve, stop, verdict

store = mount("disk", "-t", "tmpfs", "-o", "size=400m", "tmpfs") / "store"
node, addr = serve(store, "--shards", 8, "--history", "100MiB")
run("put", "--addr", addr, "--shard", 1, "k", "v")
run("backup", "--dir", store, "--to", TMP / "place")
fill(addr, list(range(3000)), 8)
stop(node)


def feed():
    return call("watch", "--dir", store, "--from", 1, "--no-follow")


need(feed().returncode == 0, "the node did not keep its history")
listed = call("retention", "list", "--dir", store)
after, backup = feed(), call("backup", "--dir", store, "--to", TMP / "place")
verdict(
    after.returncode == 0 and backup.returncode == 0,
    f"retention list exits {listed.returncode}; then the feed gives {after.stderr.strip()[:60] or 'all commits'}, and backup exits {backup.returncode}",
)
