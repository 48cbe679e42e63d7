"""Two dumps with `--no-ages` of one root should be the same bytes. Here a key has a timer of a day.
With `control` it has none.
"""

import sys
import time

from pools import Pool

from rig import call, need, parse, run, verdict

pool = Pool(partitions=1).form()
acme = (*pool.at, "--group", "acme")
run(
    "put",
    *acme,
    "--lane",
    "c/9",
    "m/1",
    "hi",
    *["--expire-after", "1d"] * ("control" not in sys.argv),
)
first = call("dump", *acme, "--no-ages").stdout
time.sleep(1)
second = call("dump", *acme, "--no-ages").stdout
need(parse(first)[0]["root"] == parse(second)[0]["root"], "the root has changed")
verdict(
    first == second, f"the dumps differ in {set(first.split()) ^ set(second.split()) or 'nothing'}"
)
