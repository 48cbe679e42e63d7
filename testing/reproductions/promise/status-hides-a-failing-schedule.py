"""`cluster status` should name a schedule that fails or has forked, until that is mended."""

from rig import TMP, Cluster, call, need, run, system, verdict, within

places = TMP / "places"
places.mkdir()
place = places / "partition-0"
cluster = Cluster("--backup-to", places, "--backup-every", "1s").form()


def put(value: str) -> str:
    return run("put", "--addr", cluster.addr, "--shard", 1, "k", value)[0]["root"]


def back_up(value: str) -> None:
    root = put(value)
    need(within(30, lambda: root in call("backup", "list", "--from", place).stdout), "no backup")


def said() -> str:
    return " ".join(it for it in cluster.problems() if "backups" in it)


back_up("first")
cluster.stop(0, 1, 2)
for it in cluster.dirs:
    system("cp", "-a", it, f"{it}.copy")
(place / "packs").rename(TMP / "packs")
(place / "packs").touch()
cluster.start(0, 1, 2)
put("waits")
seen = {"failure": within(15, said)}
cluster.stop(0, 1, 2)
(place / "packs").unlink()
(TMP / "packs").rename(place / "packs")
cluster.start(0, 1, 2)
back_up("test")
cluster.stop(0, 1, 2)
for it in cluster.dirs:
    system("find", it, "-mindepth", 1, "-delete")
    system("cp", "-a", f"{it}.copy/.", it)
cluster.start(0, 1, 2)
put("real")
put("more")
need(within(30, (place / "fork-1").exists), "there was no fork")
seen["fork"] = within(15, lambda: "have parted" in said())
run("backup", "--dir", cluster.dirs[cluster.leader()], "--to", place, "--take-over")
seen["mended"] = within(30, lambda: not said())
verdict(all(seen.values()), f"status showed: {seen}")
