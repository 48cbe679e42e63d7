"""Real nodes on loopback, and both clients behind one blocking interface."""

import asyncio
import inspect
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import grpc
import pytest

import shardroot

from harness.clock import Clock
from harness.launch import Launcher, free_addrs, pause, poll, system

EXAMPLES = Path(__file__).parents[2] / "examples"
SHARDROOT = os.environ["SHARDROOT"]
# How soon a client asks for the members again, and reads its certificates.
ROUTE_SECONDS, RELOAD_SECONDS = 2, 1
DIRECT = [("grpc.enable_http_proxy", 0), ("grpc.initial_reconnect_backoff_ms", 100)]
ANY_PINGS = [("grpc.http2.max_ping_strikes", 0)]


def eventually(check, seconds=60):
    result = poll(seconds, check)
    assert result, "gave up waiting"
    return result


def example(name, *args):
    return [sys.executable, EXAMPLES / name, *args]


def run(*argv, **options):
    return system(*argv, timeout=120, **options)


def free_addr():
    return free_addrs(1)[0]


def serve_proxy(handler, node, threads):
    """The body of a fixture that serves `handler`, made from a channel to `node`."""
    with grpc.insecure_channel(node.addr, DIRECT) as channel:
        proxy = handler(channel)
        server = grpc.server(ThreadPoolExecutor(threads), [proxy], options=ANY_PINGS)
        proxy.addr = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        yield proxy
        server.stop(None).wait()


class Processes(Launcher):
    """Asks them to stop, so that `cluster up` takes its nodes with it."""

    def __init__(self):
        super().__init__(signal.SIGTERM)

    def start(self, argv, **streams):
        return super().start(argv, stdout=subprocess.PIPE, text=True, **streams)


class Node:
    def __init__(self, processes, dir, *flags, wrap=()):
        self.wrap = wrap
        self.processes, self.dir, self.flags, self.addr = processes, dir, flags, "127.0.0.1:0"
        self.start()

    def start(self):
        serve = [SHARDROOT, "serve", "--create", "--dir", self.dir, "--listen", self.addr]
        self.process = self.processes.start([*self.wrap, *serve, *self.flags])
        self.addr = json.loads(self.process.stdout.readline())["addr"]

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()


class Cluster:
    def __init__(self, processes, dir, partitions, *flags, replicas=3):
        size = ["--partitions", str(partitions), "--replicas", str(replicas), "--shards", "64"]
        up = processes.start([SHARDROOT, "cluster", "up", "--dir", dir, *size, *flags])
        self.processes = processes
        self.nodes = {node["addr"]: node for node in json.loads(up.stdout.readline())["nodes"]}
        self.addrs = ",".join(self.nodes)
        for node in self.nodes:
            processes.callback(self.resume, node)

    def signal(self, addr, how):
        os.kill(self.nodes[addr]["pid"], how)

    def pause(self, addr):
        pause(self.nodes[addr]["pid"])

    def resume(self, addr):
        with suppress(ProcessLookupError):
            self.signal(addr, signal.SIGCONT)

    def blank(self, dir):
        """Starts a node that belongs to no partition yet."""
        addr = free_addr()
        argv = next(iter(self.nodes.values()))["argv"]
        name = argv[argv.index("--cluster") + 1]
        argv = [SHARDROOT, "serve", "--dir", dir / addr, "--listen", addr, "--cluster", name]
        self.nodes[addr] = {"pid": self.processes.start(argv).pid, "argv": argv}
        return addr

    def replace(self, old, dir):
        """Puts a new node in the place of `old`, which keeps running."""
        new = self.blank(dir)
        run(SHARDROOT, "cluster", "replace", old, new, "--addr", old)
        return new

    def kill(self, addr):
        """Returns once its address is free, which a signal does not wait for."""

        def is_free():
            host, port = addr.split(":")
            with suppress(OSError), socket.create_server((host, int(port))):
                return True

        self.signal(addr, signal.SIGKILL)
        eventually(is_free)

    def kill_and_restart(self, addr):
        self.kill(addr)
        time.sleep(0.3)
        process = self.processes.start(self.nodes[addr]["argv"])
        self.nodes[addr]["pid"] = process.pid
        assert json.loads(process.stdout.readline())["addr"] == addr


class Awaited:
    """An `AsyncClient` on an event loop of its own, called as if it were a `Client`."""

    def __init__(self, client, loop):
        self.client, self.loop = client, loop

    def wait(self, awaitable):
        async def awaited():
            return await awaitable

        return asyncio.run_coroutine_threadsafe(awaited(), self.loop).result()

    def partition(self, number):
        return Awaited(self.client.partition(number), self.loop)

    def group(self, name):
        return Awaited(self.client.group(name), self.loop)

    def watch(self, *args):
        return self.batches(self.client.watch(*args))

    def follow(self, *args, **options):
        return self.batches(self.client.follow(*args, **options))

    def batches(self, feed):
        while True:
            yield self.wait(anext(feed))

    def __getattr__(self, name):
        method = getattr(self.client, name)
        assert inspect.iscoroutinefunction(method)
        return lambda *args: self.wait(method(*args))


@pytest.fixture
def processes():
    with Processes() as processes:
        yield processes


@pytest.fixture
def node(processes, tmp_path):
    return Node(processes, tmp_path / "store", "--shards", "64")


@pytest.fixture
def clock(tmp_path):
    return Clock(tmp_path)


@pytest.fixture(scope="session")
def loop():
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


@pytest.fixture(params=["blocking", "asyncio"])
def connect(request, loop):
    with ExitStack() as clients:

        def connect(addrs, **options):
            if request.param == "blocking":
                client = shardroot.Client(addrs, **options)
            else:
                client = Awaited(shardroot.AsyncClient(addrs, **options), loop)
            clients.callback(client.close)
            return client

        yield connect
