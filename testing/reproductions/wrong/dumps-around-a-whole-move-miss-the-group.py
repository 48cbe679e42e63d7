"""If the dumps of all directories exit 0, they have every group.

The target is dumped before a move, and the source after it. With `control` both have `--sealed`.
"""

import sys

from pools import Pool

from rig import call, need, parse, run, verdict, within

pool = Pool().form(linger="1h")
group, shown = pool.group_in(0), []


def dump(partition):
    pool.return_root(partition)
    flags = ["--sealed"] * ("control" in sys.argv)
    done = call("dump", "--dir", pool.dirs[partition], "--groups", *flags)
    shown.extend(parse(done.stdout))
    if partition == 0 and "groups left this directory" in done.stderr:
        verdict("control" not in sys.argv, "the source's dump is refused")
    return not done.returncode


run("put", *pool.at, "--group", group, "k", "v")
need(within(20, lambda: dump(1)), "the target cannot be dumped")
pool.move(group, 1)
need(within(20, lambda: dump(0)), "the source cannot be dumped")
count = sum(it.get("group") == group for it in shown)
verdict(count, f"both dumps exit 0, with {count} of the group's keys")
