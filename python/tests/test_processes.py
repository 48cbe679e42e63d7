"""A client beside forks, signals, greenlets and the end of its process. Each runs as a program."""

import os
import sys
import textwrap
from pathlib import Path

import pytest

from conftest import run

GEVENT = "from gevent import monkey; monkey.patch_all()\n"
# Otherwise gevent listens only after its first fork, and misses a child that has ended by then.
FORKING_GEVENT = GEVENT + "__import__('gevent').get_hub().loop.install_sigchld()\n"
EVENTLET = "import eventlet; eventlet.monkey_patch()\n"
PRELUDE = """
import asyncio, os, signal, subprocess, sys, threading, time
from harness.launch import pause
from shardroot import AsyncClient, Client, Commit
ADDR, NODE, COUNT = sys.argv[1], int(sys.argv[2]), Commit().add(0, "n", 1)
def background(work):
    (thread := threading.Thread(target=work, daemon=True)).start()
    return thread
"""
TESTING = Path(__file__).parents[2] / "testing"


@pytest.fixture
def program(node):
    def program(text, first=""):
        code = first + PRELUDE + textwrap.dedent(text)
        env = os.environ | {"PYTHONPATH": str(TESTING)}
        return run(sys.executable, "-c", code, node.addr, node.process.pid, env=env).split()

    return program


@pytest.mark.parametrize("first", ["", FORKING_GEVENT])
def test_children_may_use_or_close_an_inherited_client_while_their_parent_does(program, first):
    text = """
    client, seqs, fed, parent = Client(ADDR), [], [], os.getpid()
    def count():
        while len(done) < 40 and os.getpid() == parent:
            seqs.append(client.commit(COUNT).seq)
    done, feed = [], client.watch(0)
    background(lambda: [fed.extend(it.seq for it in batch.changes) for batch in feed])
    counters = [background(count) for _ in range(4)]
    for n in range(40):
        if not (child := os.fork()):
            if n % 2:
                client.commit(COUNT)
            client.close()
            os._exit(0)
        done.append(os.waitpid(child, 0)[1])
        subprocess.run(["true"], preexec_fn=os.getpid, check=True)
    for counter in counters:
        counter.join()
    total = int(client.get(0, "n").value)
    while len(fed) < total:
        time.sleep(0.01)
    print(any(done), total - len(set(seqs)), fed == list(range(1, total + 1)))
    """
    assert program(text, first) == ["False", "20", "True"]


def test_a_fork_while_the_first_receipt_is_made_copies_no_lock_held(program):
    text = """
    import contextlib, ctypes
    client, children, (turn, give_turn) = Client(ADDR), [], os.pipe()
    libc = ctypes.PyDLL(None)  # Its calls keep the interpreter.
    # On one core, a thread of higher priority takes the interpreter as soon as it is let go.
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    sys.setswitchinterval(1000)
    def fork():
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
        os.read(turn, 1)
        libc.usleep(200_000)
        if not (child := os.fork()):
            signal.alarm(30)
            client.commit(COUNT)
            os._exit(0)
        children.append(child)
    def before_the_receipt(frame, event, function):
        if event == "c_call" and function.__name__ == "outcome":
            libc.write(give_turn, b"1", 1)
    forker = background(fork)
    sys.setprofile(before_the_receipt)
    client.commit(COUNT)
    forker.join()
    print(*[os.waitpid(it, 0)[1] for it in children])
    """
    assert program(text) == ["0"]


PARTLY = [GEVENT.replace("()", f"({it}=False)") for it in ("thread", "select")]


@pytest.mark.parametrize("first", PARTLY)
def test_a_feed_lets_other_greenlets_run_under_any_patch(program, first):
    text = """
    import gevent
    client = Client(ADDR)
    fed = gevent.spawn(lambda: next(it for it in client.watch(0) if it.changes))
    gevent.sleep(0)
    client.commit(COUNT)
    print(fed.get().changes[0].seq)
    """
    assert program(text, first) == ["1"]


def test_a_forked_child_reads_again_what_was_under_way_and_repeats_no_commit(program):
    text = """
    import gevent, shardroot
    def commit():
        try:
            return client.commit(COUNT).seq
        except shardroot.Error:
            return "forked"
    (client := Client(ADDR)).info()
    pause(NODE)
    saved, read = gevent.spawn(commit), gevent.spawn(client.get, 0, "other")
    gevent.sleep(0)
    child = os.fork()
    os.kill(NODE, signal.SIGCONT)
    if child:
        os.waitpid(child, 0)
    print(saved.get(), read.get(), flush=True)
    print(client.get(0, "n").value.decode()) if child else os._exit(0)
    """
    assert program(text, FORKING_GEVENT) == ["forked", "None", "1", "None", "1"]


@pytest.mark.parametrize("first", [GEVENT, EVENTLET])
def test_green_threads_are_woken_at_once_and_leave_nothing_behind(program, first):
    text = """
    import shardroot._green
    shardroot._green.LOOK_SECONDS = 1000
    client, seqs = Client(ADDR), []
    client.info()
    pause(NODE)
    count = lambda: seqs.extend(client.commit(COUNT).seq for _ in range(5))
    counters = [background(count) for _ in range(50)]
    os.kill(NODE, signal.SIGCONT)
    for counter in counters:
        counter.join()
    while shardroot._green._listeners:
        time.sleep(0.01)
    print(len(set(seqs)))
    """
    assert program(text, first) == ["250"]


BLOCK = "signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})"
TAKE = "os.kill(os.getpid(), signal.SIGTERM); client.info(); signal.sigwait({signal.SIGTERM})"


@pytest.mark.parametrize(
    ("first", "steps"),
    [
        (GEVENT, "__import__('gevent').get_hub().threadpool.apply(client.info)"),
        ("", f"client.info()\n{GEVENT}"),
        ("", f"{BLOCK}; {TAKE}"),
    ],
)
def test_a_program_may_patch_or_block_signals_when_and_where_it_likes(program, first, steps):
    text = (
        f"client = Client(ADDR)\n{steps}\nprint([client.commit(COUNT) for _ in range(200)][-1].seq)"
    )
    assert program(text, first) == ["200"]


def test_an_exception_among_the_answers_of_a_loop_loses_none(program):
    text = """
    from shardroot._link import Waiter
    def interrupted(_):
        Waiter.wake = wake
        raise KeyboardInterrupt
    async def main():
        client = AsyncClient(ADDR)
        Waiter.wake = interrupted
        return len(await asyncio.gather(*(client.commit(COUNT) for _ in range(100))))
    wake, loop = Waiter.wake, asyncio.new_event_loop()
    try:
        loop.run_until_complete(task := loop.create_task(main()))
    except KeyboardInterrupt:
        print(loop.run_until_complete(task))
    """
    assert program(text) == ["100"]


def test_greenlets_wait_side_by_side(program):
    text = """
    import gevent
    client = Client(ADDR)
    gevent.spawn(list, client.watch(client.info().cursor))
    pause(NODE)
    commits = [gevent.spawn(client.commit, COUNT) for _ in range(2000)]
    gevent.spawn(os.kill, NODE, signal.SIGCONT)
    print(len({it.get().seq for it in commits}), len(os.listdir("/proc/self/fd")) < 50)
    """
    assert program(text, GEVENT) == ["2000", "True"]


def test_ctrl_c_ends_a_wait_and_its_commit_stays_before_later_ones(program):
    text = """
    client = Client(ADDR, timeout=600)
    client.commit(COUNT)
    pause(NODE)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
        while True:
            client.commit(Commit().put(0, "k", "old"))
    except KeyboardInterrupt:
        os.kill(NODE, signal.SIGCONT)
    client.commit(Commit().put(0, "k", "new"))
    print(client.get(0, "k").value.decode())
    """
    assert program(text) == ["new"]


def test_a_process_ends_cleanly_with_requests_under_way(program):
    text = """
    client = Client(ADDR)
    background(lambda: list(client.watch(0)))
    for _ in range(4):
        background(lambda: list(iter(lambda: client.commit(COUNT), None)))
    while client.commit(COUNT).seq < 100:
        pass
    print("ends")
    """
    assert program(text) == ["ends"]


def test_a_client_that_is_closed_or_dropped_leaves_no_thread_or_descriptor(program):
    text = """
    def held():
        return [len(os.listdir(f"/proc/self/{it}")) for it in ("fd", "task")]
    async def main():
        before = held()
        for _ in range(10):
            Client(ADDR).commit(COUNT)
            await AsyncClient(ADDR).commit(COUNT)
            with Client(ADDR) as client:
                next(client.watch(0))
        del client
        while held() != before:
            await asyncio.sleep(0.01)
        print("none")
    asyncio.run(main())
    """
    assert program(text) == ["none"]


@pytest.mark.parametrize("kind", ["Client", "AsyncClient"])
def test_an_exception_at_any_bytecode_cancels_the_commit(program, kind):
    text = """
    def trace(frame, event, _):
        frame.f_trace_opcodes = True
        # These two only lead from an earlier exception to `__exit__`, and no signal raises there.
        name = dis.opname[frame.f_code.co_code[frame.f_lasti]]
        is_unwinding = name in ("PUSH_EXC_INFO", "WITH_EXCEPT_START")
        if event == "opcode" and not is_unwinding and next(steps) == len(kept):
            raise KeyboardInterrupt
        return trace if frame.f_globals["__name__"].startswith("shardroot") else None
    def leave_wait(_, frame):
        global seen
        if frame.f_code.co_name == "_run" and seen == (seen := (frame, frame.f_lasti)):
            raise TimeoutError
    async def main():
        global steps
        # The client cannot find the node, so it sends nothing yet.
        pause(NODE)
        client = globals()[KIND](ADDR, timeout=600)
        signal.signal(signal.SIGALRM, leave_wait)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        while True:
            steps = itertools.count()
            sys._getframe().f_trace_opcodes = True
            sys.settrace(trace)
            try:
                (call := client.commit(COUNT)).send(None)
                sys.settrace(None)
                call.throw(TimeoutError)
            except KeyboardInterrupt as error:
                kept.append(error)
            except TimeoutError:
                break
        sys.settrace(None)
        signal.setitimer(signal.ITIMER_REAL, 0)
        os.kill(NODE, signal.SIGCONT)
        later = client.commit(COUNT)
        print(len(kept) > 100, (later if KIND == "Client" else await later).seq)
    kept, seen = [], None
    asyncio.run(main())
    """
    assert program(text, f"import dis, itertools; KIND = {kind!r}") == ["True", "1"]


def test_a_daemon_that_drops_an_inherited_client_keeps_its_own_files(program):
    text = """
    client = Client(ADDR)
    if child := os.fork():
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    os.closerange(3, 1024)
    files = [os.open(os.devnull, os.O_WRONLY) for _ in range(30)]
    del client
    print(sum(os.path.exists(f"/proc/self/fd/{it}") for it in files))
    """
    assert program(text) == ["30"]


SESSION = """
class Session:
    def __init__(self, client):
        self.client, self.leave, self.write = client, COUNT, os.write
        # It ends a program that hangs.
        signal.alarm(30)
    def __del__(self):
        self.write(1, b"%d " % self.client.commit(self.leave).seq)
"""


@pytest.mark.parametrize(("first", "where"), [("", "_run"), (GEVENT, "_listen")])
def test_a_finalizer_may_commit_where_answers_are_delivered(program, first, where):
    text = f"""
    import gc
    sessions = [Session(client := Client(ADDR))]
    def drop(*_):
        if sys._getframe(1).f_code.co_name == {where!r}:
            sessions.clear()
    client.info()
    gc.callbacks.append(drop)
    gc.set_threshold(1)
    while not client.get(0, "n"):
        client.read([__import__("shardroot").Scan(0)] * 20)
    gc.callbacks.clear()
    while not ended:
        time.sleep(0.01)
    """
    ending = "        ended.append(True)\nended = []\n"
    assert program(text, first + SESSION + ending) == ["1"]


@pytest.mark.parametrize("before", ["", "session.client.info()"])
def test_a_finalizer_may_commit_as_the_interpreter_exits(program, before):
    assert program(f"session = Session(Client(ADDR))\n{before}", SESSION) == ["1"]
