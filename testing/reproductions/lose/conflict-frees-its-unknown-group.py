"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

Two tasks commit together, and a relay loses their call until both end as `Unknown`. The second
finds out about its own, which is a conflict. The node is restarted, a later commit is saved, and
the first then finds out. With `control` the second does not find out.
"""

import asyncio
import sys
import threading
from contextlib import suppress

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import AsyncClient, Commit, Conflict, Refused, Unknown

from harness.proxy import Proxy, cut_at, hang_up

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
mended = threading.Event()
lossy = cut_at(b"EARLIER", until=mended)
proxy = Proxy(addr, lossy, lossy, ending=hang_up)


async def main() -> tuple[str, str]:
    async with AsyncClient(proxy.addr, timeout=3) as client:
        first, second = Commit().put(0, "k", "EARLIER"), Commit().if_present(1, "j").put(1, "j", "")
        errors = await asyncio.gather(*map(client.commit, (first, second)), return_exceptions=True)
        need(all(isinstance(it, Unknown) for it in errors), "the commits got through")
        mended.set()
        if "control" not in sys.argv:
            with suppress(Conflict, Refused):
                await client.commit(second, errors[1].identity)
        kill(node)
        serve(TMP / "store", listen=addr)
        await client.commit(Commit().put(0, "k", "later"))
        try:
            answer = f"a receipt with seq {(await client.commit(first, errors[0].identity)).seq}"
        except Refused as error:
            answer = f"Refused({error.cause})"
        return answer, (await client.get(0, "k")).value.decode()


answer, value = asyncio.run(main())
verdict(value == "later", f"finding out gave {answer}, and the key holds {value!r}")
