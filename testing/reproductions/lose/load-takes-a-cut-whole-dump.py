"""`load` should refuse a dump that was cut at a line's end, also a whole one with no ages."""

from rig import TMP, call, lines, put, run, verdict

for store in ("source", "target"):
    run("apply", "--dir", TMP / store, "--shards", 4)
run(
    "apply", "--dir", TMP / "source", stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(9))
)
dump = call("dump", "--dir", TMP / "source").stdout.splitlines(keepends=True)
loaded = call("load", "--dir", TMP / "target", stdin="".join(dump[:5]))
verdict(loaded.returncode != 0, f"a load of 5 of {len(dump)} lines exits {loaded.returncode}")
