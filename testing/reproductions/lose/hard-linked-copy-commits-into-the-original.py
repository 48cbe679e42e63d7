"""A stopped store is copied with hard links (`cp -al`), and then runs on. Later, with the store
stopped again, a writer opens the copy. It must refuse, or leave the original whole.

`control`: the copy is a real one.
"""

import sys

from rig import TMP, call, lines, parse, put, run, system, verdict

store, copy = TMP / "store", TMP / "copy"
run("apply", "--dir", store, "--shards", 4, stdin=lines([{"ops": [put(1, "first", "v")]}]))
system("cp", "-a" if "control" in sys.argv else "-al", store, copy)
run("apply", "--dir", store, stdin=lines([{"ops": [put(1, "second", "v")]}]))
ops = [{"op": "delete_range", "shard": 1, "start": "", "end": None}]
wrote = call("apply", "--dir", copy, stdin=lines([{"ops": ops}]))
opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
dump = call("dump", "--dir", store)
count = sum("key" in line for line in parse(dump.stdout))
verdict(count == 2, f"the copy's writer exited {wrote.returncode}; {count} of 2 keys {dump.stderr}")
