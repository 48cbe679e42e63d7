# A controller for spares and retirement

## The problem

A dead machine waited for a person, and no partition could be removed. [Balancing](../groups/balancing.md) is the same controller's third job.

## Options

These were reasoned through, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who says that a node is missing | The controller and the node's own leader, both | The controller alone: one bad link would cost a rebuild |
| What is saved | Settings, spares and their duties, in one record | Times and loads too: an idle pool would write |
| The clock under the brakes | It starts afresh | It runs on: the last nodes of a zone that returns would be replaced at once |
| Where a retirement is recorded | In the partition's own store, as a condition of each new copy | In the catalogue, which may be recovered without it |
| Where a removal is recorded | In the gossiped map, as a placement with no hosts | In the catalogue: clients and restores do not read that |
| An operator's move against the controller's | It cancels that | It waits, for up to a quarter of an hour |

`testing/groups-sim/tests/controller` runs two controllers at once over machines that die, blink and lose their zone. The storms run two over real stores.
Eleven planted bugs cover it. The model has one copy for each store, so only the storms check a move in place.

## What was measured

`python3 testing/pool fleet`: one process and one tmpfs for each node, 100,000 groups, 1,000 commits/s and `--replace-after 40s`, on 32 cores that were busy with builds.
Each is one run. The 90 nodes ran before the catalogue sifted its listings.

| Nodes | 90 | 150 | 900 |
|---|---|---|---|
| 4% are killed, until all are replaced | 49 s | 49 s | 57 s |
| A zone is cut off, until the brakes hold; nodes replaced | 7 s; none | 7 s; none | 7 s; none |
| A tenth more partitions, until each has 0.91 of the mean | 112 s | 57 s | 185 s |
| Cores of the whole catalogue: idle; while those fill | 0.05; 0.12 | 0.03; 0.13 | 0.09; 0.38 |
| Files that changed in 25 idle seconds | 0 | 0 | 0 of 78,542 |
| Errors, and groups with a wrong count | 0 | 0 | Not checked |

The run of 900 ended just before its last check, when the system refused a new thread. The nodes of a later run averaged up to 24 threads, and the machine had 32,768 pids.
A node at rest has 12, but takes up to 64 more to sync its shards and 64 to flush them, whatever its cores: with 256 shards we counted 110 after a burst. With `--shards 4`, two more runs of 900
peaked at 16,700 threads and passed every check, the last one too. [Scale](../../docs/scale.md#300-partitions) has the second. The first, at `181bacc5`, took 52, 7 and 98 s.

Each store used to read all listings once a second for each copy that lingered, which grows with the square of the pool. Now the catalogue gives only those
that overlap, a store does not ask before its linger can have passed, and it asks less often as it waits. The three were not timed apart, nor was the old way at 900.

## Wrong guesses

- **"Partition 0 is always there."** Clients fetched the map from it, and its nodes judged new numbers.
- **"Nobody looks for a retired partition."** Idle clients, restores to a time and `cluster up` all did (713 to 715).
- **"A spare that answers will finish."** One with a small disk kept the only turn for ever (716).
- **"An empty partition is a new one."** The first run moved ranges to founders that had yet to get their own.

## What is left

- Spares and settings are in no backup.
- A node that answers on a dead disk is not replaced.
- If over 5% of the nodes are gone for good, the brakes hold until an operator has replaced enough.
