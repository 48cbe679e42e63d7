"""A client holds a flooding group's commits back while other groups commit too."""

import asyncio
from pathlib import Path

from conftest import Cluster, Processes
from shardroot import AsyncClient, Commit


def test_the_held_commits_all_apply_once_and_in_order(tmp_path: Path) -> None:
    async def flood(addrs: str) -> None:
        async with AsyncClient(addrs, timeout=120) as client:
            polite, heavy, sent = client.group("polite"), client.group("heavy"), []
            for n in range(60):
                sent.append(polite.commit(Commit().add("lane", "n", 1)))
                # These are several times its room, and a small one could pass a large one.
                sent.append(heavy.commit(Commit().put("lane", "k", bytes(n % 2 * 400_000))))
            receipts = await asyncio.gather(*sent)
            for seqs in ([it.seq for it in receipts[first::2]] for first in (0, 1)):
                assert seqs == sorted(set(seqs))
            assert (await polite.get("lane", "n")).value == b"60"

    with Processes() as processes:
        asyncio.run(flood(Cluster(processes, tmp_path, 1, "--groups").addrs))
