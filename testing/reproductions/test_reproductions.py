"""Runs the scripts that `bugs.toml` names. Those of open bugs are expected to show their fault.

Each script here shows one fault on the real programs. It exits 0 if the fault is gone, 1 if it is
there, and 2 if it cannot tell. `bugs.toml` names the tests of each line of `docs/known-issues.md`,
which CI expects to fail unless they are listed as races. To close a bug, take it out of both lists,
and say `Status: fixed` in `journal/bugs`.

A fixed bug has a quick test that forces its order of events, so CI leaves most of their scripts
out. Add `--every-script` before a release, and `-k NAME` for one. A script that needs a catalogue
also runs with `no-catalogue`. A few want the binary of 0.1.0 in `SHARDROOT_OLD`, or that of 0.2.0
in `SHARDROOT_RELEASED`. Build a new script on `rig.py`, and on the launcher, proxy, disks and clock
in `testing/harness`. CI also leaves out those that need `/dev/fuse`, which it cannot install.
"""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).parent
REPOSITORY = HERE.parents[1]
BUGS = tomllib.loads((HERE / "bugs.toml").read_text())
SCRIPTS = sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("*/*.py"))
OPEN = {test: number for number, tests in BUGS["open"].items() for test in tests}
# The longest start first, so that no worker is left with one at the end.
SECONDS = tomllib.loads((HERE / "seconds.toml").read_text())


class Fault(Exception):
    """The script came to its verdict, and found the fault. Nothing else is an expected failure."""


def pytest_generate_tests(metafunc):
    def case(script, *args):
        test, marks = " ".join([script, *args]), []
        if test in OPEN:
            is_sure = test not in BUGS["races"]
            marks.append(pytest.mark.xfail(reason=OPEN[test], raises=Fault, strict=is_sure))
        if test in BUGS["own_cores"]:
            marks.append(pytest.mark.own_cores)
        return pytest.param(script, args, id="-".join([script, *args]), marks=marks)

    if "script" in metafunc.fixturenames:
        is_every = metafunc.config.getoption("--every-script")
        chosen = [it for it in SCRIPTS if is_every or it in OPEN or it in BUGS["fixed"]]
        twins = [it for it in chosen if "settle_doubts(" in (HERE / f"{it}.py").read_text()]
        cases = [case(it) for it in chosen] + [case(it, "no-catalogue") for it in twins]
        cases += [case(*it) for it in BUGS["with_arguments"]]
        cases += [case(*it.split()) for it in OPEN if " " in it]
        cases.sort(key=lambda it: -SECONDS.get(it.id, 0))
        metafunc.parametrize(("script", "args"), cases)


def own_cores():
    """The four that no other worker has."""
    cores = sorted(os.sched_getaffinity(0))
    first = 4 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % len(cores)
    return ",".join(map(str, cores[first : first + 4]))


def test_script(script, args, request):
    # A mount that other processes can see stays alive in their copies of the namespace, and on a
    # shared network another script's node could take the port of one that is down.
    private = ["unshare", "--mount", "--net", "--propagation", "private"]
    private += ["sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    if request.node.get_closest_marker("own_cores"):
        private += ["taskset", "--cpu-list", own_cores()]
    done = subprocess.run(
        [
            "timeout",
            "-k",
            "10",
            "900",
            *private,
            sys.executable,
            "-B",
            HERE / f"{script}.py",
            *args,
        ],
        cwd=REPOSITORY,
        env=os.environ | {"PYTHONPATH": str(HERE), "CARGO_NET_OFFLINE": "true"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    last = "".join(done.stdout.splitlines()[-1:])
    if done.returncode == 1 and last.startswith("fault: "):
        raise Fault(f"{last}\n{done.stderr[-2000:]}")
    if done.returncode == 2 and " ".join([script, *args]) in BUGS["races"]:
        pytest.skip(last)
    assert done.returncode == 0, f"{last}\n{done.stderr[-2000:]}"


def test_the_manual_names_the_open_bugs_and_no_other():
    page = (REPOSITORY / "docs/known-issues.md").read_text()
    listed = re.findall(r"^- \*\*(\d+)\.\*\* ", page, re.MULTILINE)
    assert sorted(listed) == sorted(BUGS["open"])


def test_the_journal_calls_no_open_bug_fixed_and_no_other_open():
    for entry in (REPOSITORY / "journal/bugs").glob("[0-9]*.md"):
        is_fixed = re.search(r"^Status: fixed$", entry.read_text(), re.MULTILINE)
        assert bool(is_fixed) != (str(int(entry.name.split("-")[0])) in BUGS["open"]), entry.name


def test_each_open_bug_has_a_test_that_exists():
    assert all(BUGS["open"].values())
    assert set(BUGS["races"]) <= set(OPEN)
    assert set(BUGS["own_cores"]) <= {*OPEN, *BUGS["fixed"]}
    assert set(BUGS["fixed"]) <= set(SCRIPTS) - set(OPEN)
    for test in (it for it in OPEN if it.split()[0] not in SCRIPTS):
        file, name = test.split("::")
        marked = rf"#\[should_panic\(expected = .*\)\]\s*(async )?fn {name}\("
        assert re.search(marked, (REPOSITORY / file).read_text()), test
