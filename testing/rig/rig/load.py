"""The load: one `shardroot bench` for each partition that a machine sends to."""

import shlex

from .plan import WARMUP
from .site import Site


async def send(site: Site, partition: int, rate: float) -> None:
    """Send until the load ends, and record each second, the sampled roots and the histogram."""
    plan, clock = site.plan, site.clock
    await clock.until(-WARMUP - 1.5)
    first = max(0, int(clock.now()) + 4) if clock.now() > -WARMUP - 1 else 0
    warmup = 1 if first else WARMUP
    if first >= plan.duration:
        return
    flags = [
        f"--start-at={clock.wall_offset() + first - warmup}",
        f"--warmup={warmup}",
        f"--duration={plan.duration - first}",
        f"--rate={rate}",
        f"--workload={plan.workload}",
        f"--print-roots={plan.root_sample}",
        *([f"--groups={plan.groups}"] if plan.groups else []),
        *shlex.split(plan.bench),
    ]
    async for line in site.lines("bench", *plan.target(partition), *flags):
        if "root" in line:
            site.sample(
                "returned", line.get("partition", partition), line["root_seq"], line["root"]
            )
        elif "commit_waits" in line:
            line.pop("read_waits", None)
            site.out.write(kind="load", partition=partition, **line)
        else:
            line["second"] += first
            site.out.write(kind="second", partition=partition, **line)
