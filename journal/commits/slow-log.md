# A slow request explains itself

## The problem

Four studies of the tail each began by patching timestamps into every stage: [waits](waits.md), [four-cores](four-cores.md), [slowest-hundredth](slowest-hundredth.md) and [production-setting](production-setting.md).
An operator cannot do that, and `commit_seconds` says only that commits were slow.

## Options

| Option | Why not |
|---|---|
| Spans of `tracing` | A batch changes threads at each stage and serves many requests, so spans would have to be linked by hand |
| Stamps on each commit | Seven readings of the clock are about 1% of a commit, and those of one batch would all be the same |
| A sample of requests | The slow ones are the few that a sample misses |
| **Stamps on each batch, and one clock for each message** | Chosen |

A batch keeps five stamps, and the store hands their differences over with its answers. What is left of a message's time is its `queue`, so the stages always add up, and the store's clock is never compared with the server's.
A message may have commits of many groups, so it keeps a copy of each name. To keep the message instead would hold a large commit in memory twice.

The line is at the level `info`, with a target of its own. As a warning it would repeat whatever the node had already warned of.

## The cost

In a profile of a leader on one core, under `standard` at 25,000 commits/s, the clock, the stamps and the histograms took 0.1 µs of a commit's 30.7.
