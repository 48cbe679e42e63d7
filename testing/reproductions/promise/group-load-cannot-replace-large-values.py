"""`load --group --overwrite` must replace keys whose values have grown since the dump, as a plain
`load --overwrite` does (P80, P27). With `control` the present values are small.
"""

import sys

from pools import Pool

from rig import call, lines, run, verdict

pool = Pool(partitions=1).form()
group = *pool.at, "--group", "acme"


def write(value: str) -> None:
    puts = ({"ops": [{"op": "put", "key": f"doc/{n}", "value": value}]} for n in range(1000))
    run("apply", *group, "--in-flight", 16, stdin=lines(puts))


write("draft")
dump = call("dump", *group).stdout
write("x" * (100 if "control" in sys.argv else 70_000))
tries = [call("load", *group, "--overwrite", stdin=dump) for _ in range(2)]
back = sum(it["value"] == "draft" for it in run("dump", *group)[1:])
verdict(back == 1000, f"{back} of 1000 keys came back {tries[-1].stderr}")
