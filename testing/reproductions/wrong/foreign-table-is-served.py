"""A changed file gives an error, and never a wrong value (P73). Bug 185, with a table for the log.

Two stores hold records of one size, and so have tables of one name and length. One's is put in
place of the other's. With `control` that table is only copied away and back.
"""

import shutil
import sys
from secrets import token_urlsafe

from rig import TMP, call, lines, need, parse, put, run, serve, verdict


def table_of(store, balance):
    ops = [put(0, f"account/{n:04}", f"{balance}{n:04}{token_urlsafe(300)}") for n in range(500)]
    run("apply", "--dir", TMP / store, "--shards", 4, stdin=lines([{"ops": ops}]))
    run("compact", "--dir", TMP / store)
    return next((TMP / store).glob("tables/*.table"))


def value():
    answers = parse(call("get", "--addr", addr, "--shard", 0, "account/0007").stdout)
    return str(answers[0].get("value"))[:5] if answers else "an error"


own, foreign = table_of("ours", "A"), table_of("theirs", "B")
need((own.name, own.stat().st_size) == (foreign.name, foreign.stat().st_size), "they differ")
shutil.copy(own if "control" in sys.argv else foreign, TMP / "copy")
shutil.copy(TMP / "copy", own)
_, addr = serve(TMP / "ours")
first = value()
run("put", "--addr", addr, "--shard", 0, "account/0100", "later")
call("compact", "--addr", addr)
second, verified = value(), call("verify", "--dir", TMP / "ours").returncode
verdict(
    {first, second} <= {"A0007", "an error"},
    f"A0007 was saved, and reads give {first}, and after a merge {second}; verify exits {verified}",
)
