"""Profiles some threads with `perf`, and prints the share of each layer and of the top functions.

    testing/production 4:customer:25000 --seconds 30 \\
        --beside 'sleep 10; python3 testing/production/layers.py $FOLLOWER callers'

A function counts for the layer that its name is of, with all that was inlined into it.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter

SECONDS = 6
# The first that matches a function's name has it.
LAYERS = {
    "allocator": r"^_?mi_|alloc::alloc|__rust_\w*alloc|^(__libc_|_int_|c)?(malloc|free|realloc)",
    "copies": r"mem(cpy|move|set|cmp)",
    "clock": r"clock_gettime|vdso|Timespec",
    "making": r"shardroot_load|shardroot_cli::|hdrhistogram",
    "store": r"shardroot_(store|tree|disk)",
    "ours": r"shardroot_",
    "http2": r"\b(h2|hyper\w*|tonic|http\w*|tower\w*|prost)::",
    "tokio": r"\b(tokio\w*|futures\w*|mio)::",
}


def layer_of(function: str) -> str:
    if function.startswith("[k]"):
        return "kernel"
    return next((name for name, it in LAYERS.items() if re.search(it, function[4:])), "rest")


def short(function: str) -> str:
    """Its last two names."""
    return "::".join(
        re.findall(r"\w+", re.sub(r" as [\w:]+|\{\{\w+\}\}|\.\w+\.\d+", "", function[4:]))[-2:]
    )


process, kinds, top = sys.argv[1], sys.argv[2].split(","), int([*sys.argv[3:], 10][0])
with tempfile.TemporaryDirectory() as folder:
    record = f"perf record -q -e cpu-clock -F 1999 -p {process} -o {folder}/data sleep {SECONDS}"
    subprocess.run(record.split(), check=True)
    report = f"perf report -i {folder}/data --stdio -q -F sample,comm,sym -t \t -w 9,16,400"
    lines = subprocess.run(report.split(" "), capture_output=True, text=True).stdout.splitlines()
rows = [[it.strip() for it in line.split("\t")] for line in lines if "\t" in line]
for kind in kinds:
    layers, functions = Counter[str](), Counter[str]()
    for count, _, function in (row for row in rows if row[1].removeprefix("sr-") == kind):
        layers[layer_of(function)] += int(count)
        functions[short(function)] += int(count)
    for shares, most in [(layers, None), (functions, top)]:
        each = (f"{name}={100 * n / layers.total():.1f}" for name, n in shares.most_common(most))
        print(f"  {kind} %:", *each, flush=True)
