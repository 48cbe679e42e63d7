"""`load --overwrite` should replace keys that have another value, however large the old values are."""

from rig import TMP, call, lines, put, run, serve, verdict

KEYS = 1000
node, addr = serve(TMP / "store", "--shards", 8)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(1, f"k{n:04}", "x" * 100_000)]} for n in range(KEYS)),
)
done = call(
    "load",
    "--addr",
    addr,
    "--overwrite",
    stdin=lines({"shard": 1, "key": f"k{n:04}", "value": "small", "age_s": 0} for n in range(KEYS)),
)
verdict(
    done.returncode == 0,
    f"loading {KEYS} small values over ones of 100 kB exits {done.returncode}: {done.stderr.strip()}",
)
