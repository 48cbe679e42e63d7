"""An `AsyncClient` that is offered a little more than its 512 turns can carry should go on serving
about that much, and fail the rest. It serves nearly nothing.

Answers take 2 s, through a proxy, so the client can have 256 a second. It is offered 360, which
leaves its event loop and the node nearly idle. With `control` the callers limit themselves to 512
at once, and drop the rest. With `commit` they commit; otherwise they get.
"""

import asyncio
import collections
import subprocess
import sys
import time

import shardroot
from rig import TMP, cleanup, kill, need, serve, verdict

DELAY, RATE, TIMEOUT, SECONDS = 2, 360, 10, 60
PROXY = """
import asyncio, sys, time
async def pipe(reader, writer, delay):
    queue = asyncio.Queue()
    async def send():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()
    task = asyncio.create_task(send())
    try:
        while data := await reader.read(1 << 16):
            queue.put_nowait((time.monotonic() + delay, data))
    except OSError:
        pass
    queue.put_nowait((0, b""))
    await task
async def serve(reader, writer):
    back, forth = await asyncio.open_connection(*sys.argv[1].split(":"))
    await asyncio.gather(pipe(reader, forth, 0), pipe(back, writer, float(sys.argv[2])))
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()
asyncio.run(main())
"""
for arg in sys.argv[1:]:
    if "=" in arg:
        globals()[arg.split("=")[0]] = float(arg.split("=")[1])
_, addr = serve(TMP / "store", "--shards", 8)
proxy = subprocess.Popen([sys.executable, "-c", PROXY, addr, str(DELAY)], stdout=subprocess.PIPE)
cleanup.callback(kill, proxy)
far = f"127.0.0.1:{int(proxy.stdout.readline())}"


async def load():
    ends, tasks = collections.defaultdict(collections.Counter), set()

    async def one(number):
        try:
            if "commit" in sys.argv:
                await client.commit(shardroot.Commit().put(1, f"k{number}", "v"))
            else:
                await client.get(1, "k")
            end = "ok"
        except shardroot.Error as error:
            end = type(error).__name__
        ends[int(time.monotonic() - began) // 5][end] += 1

    async with shardroot.AsyncClient(far, timeout=TIMEOUT) as client:
        for _ in range(5):
            try:
                await client.get(1, "k")
                break
            except shardroot.Unavailable:
                pass
        began, cpu = time.monotonic(), time.process_time()
        for number in range(int(RATE * SECONDS)):
            await asyncio.sleep(began + number / RATE - time.monotonic())
            if "control" not in sys.argv or len(tasks) < 512:
                tasks.add(task := asyncio.create_task(one(number)))
                task.add_done_callback(tasks.discard)
        print(f"the client used {(time.process_time() - cpu) / SECONDS:.0%} of a core")
        await asyncio.gather(*tasks)
    return ends


ends = asyncio.run(load())
for at in sorted(ends):
    print(5 * at, dict(ends[at]))
most, last = 512 / DELAY, int(SECONDS) // 5
need(ends[1]["ok"] > most, "it never served")
rate = sum(ends[at]["ok"] for at in range(last - 3, last)) / 15
verdict(
    rate > most / 2,
    f"in the last 15 s it served {rate:.0f} a second, of the {most:.0f} that it can",
)
