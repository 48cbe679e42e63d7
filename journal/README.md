# The journal

Each entry is one decision: the problem, the options with their numbers, the choice, and what failed. An entry describes the code as it was
then, and is not kept up to date. The [manual](../README.md#the-manual) describes the product as it is.

Start with [where-the-time-goes](where-the-time-goes.md): the main job on separate machines, beside their limit.

## Commits: `commits/`

| Entry | Decision |
|---|---|
| [baseline](commits/baseline.md) | The first working build, against which later ones are timed |
| [jobs-not-threads](commits/jobs-not-threads.md) | Cutting the store's work into jobs, so that it can be simulated |
| [commit-log](commits/commit-log.md) | The commit log's files, and telling a torn tail from damage |
| [carry-limit](commits/carry-limit.md) | How much of a batch is copied into its record |
| [commit-speed](commits/commit-speed.md) | Following the library's bottleneck, stage by stage |
| [overlapping-syncs](commits/overlapping-syncs.md) | Several syncs of the commit log at once |
| [held-searches](commits/held-searches.md) | Waiting for a leader without polling |
| [crowds-that-suspect](commits/crowds-that-suspect.md) | Why 10,000 clients kept a slow leader slow, and how they now get used to it |
| [hashing](commits/hashing.md) | Hashing many small inputs at once |
| [commit-path](commits/commit-path.md) | What a commit costs on nodes of one or two cores |
| [ordering](commits/ordering.md) | Counters, appends and conditions in the order stage |
| [batching](commits/batching.md) | When to cut a batch; wide commits, mappings and huge pages |
| [four-cores](commits/four-cores.md) | What fills up at 60,000 commits a second, and one network thread |
| [waits](commits/waits.md) | Scheduler slices, the gap between batches, cold keys, and what four cores waste |
| [small-node-tails](commits/small-node-tails.md) | Stray reads, filling trees during the sync, and bursts of background work |
| [slowest-hundredth](commits/slowest-hundredth.md) | Counting the slow commits, the last run's inodes, and switches that flip within a run |
| [production-setting](commits/production-setting.md) | One setting for every headline, and what its slowest commits wait for. The prototypes are [tail-study.patch](patches/tail-study.patch) and [cpu-study.patch](patches/cpu-study.patch) |
| [thousand-clients](commits/thousand-clients.md) | Measuring with 1,000 clients: the generator, the floor of a lone request, and where the time goes |
| [slow-log](commits/slow-log.md) | Stamps on each batch, so that a slow request says what it waited for |
| [busy-batches](commits/busy-batches.md) | Fewer batches on a busy machine, a quicker decoder, and a trial of ordering keys only for scans |
| [production-rows](commits/production-rows.md) | Where a commit's time goes on one machine, requests that were decoded twice, sixteen switches that gained little, and the spikes |
| [cores](commits/cores.md) | A low priority for background work and a core for the sockets, when each is safe, and the switches that were timed with them |
| [many-names](commits/many-names.md) | What a name for each of a thousand clients in each range costs the store |
| [lulls](commits/lulls.md) | Why background work does not wait for idle time, and no thread is in the idle class |
| [roads-not-taken](commits/roads-not-taken.md) | Three gains that would bend a rule: lazy shard logs, logs made ahead, and a late sync of the mark |
| [append](commits/append.md) | Appending after keys that were put |
| [numbers](commits/numbers.md) | Keeping each prefix's highest number exactly, through moves and revivals |
| [imports-after-a-revival](commits/imports-after-a-revival.md) | Why an append skips past an import once a pool has leapt |
| [returned](commits/returned.md) | When a root counts as returned |
| [unreturned](commits/unreturned.md) | Checkpoints that pass the last returned root |
| [appends](commits/appends.md) | One system call for a batch's appends, and where the bytes go |
| [helper-process](commits/helper-process.md) | Mapped logs again, in a process of their own |

## Reads and feeds: `reads/`

| Entry | Decision |
|---|---|
| [read-speed](reads/read-speed.md) | Making gets and scans cheap |
| [read-cost](reads/read-cost.md) | Fewer cache misses for a read, excerpts of scans, and overlapping barriers |
| [rings](reads/rings.md) | Reads that suspend on io_uring, and too many reads |
| [sieves](reads/sieves.md) | Warm reads after the first flushes, and huge pages |
| [read-turns](reads/read-turns.md) | Who gets the read threads, and followers that are slow together |
| [latest-pages](reads/latest-pages.md) | Why reads waited 75 ms, and pages that follow the log |
| [read-heavy-loads](reads/read-heavy-loads.md) | Where the time goes under `history`, `edits` and the bursts; barriers that ride on acknowledgements; sifting a lane's keys |
| [callers-threads](reads/callers-threads.md) | Threads for callers apart from Raft's, and followers that are swamped |
| [turns-of-a-thread](reads/turns-of-a-thread.md) | What a node does for a thousand callers' lone requests, above the transport |
| [beyond-memory](reads/beyond-memory.md) | Reads and commits with far more data than memory |
| [merges-for-scans](reads/merges-for-scans.md) | Five reads a commit at 20 GB: merges that scans pay for, and new tables in the kernel's cache |
| [busy-streams](reads/busy-streams.md) | The cliff behind reads that waited a second, and what a burst's reads wait for |
| [reads-beside-commits](reads/reads-beside-commits.md) | Read threads, and which copy answers a read |
| [feeds](reads/feeds.md) | Reading history once for thousands of feeds |
| [lagging-feeds](reads/lagging-feeds.md) | Reading it once for those that are behind, too |
| [pool-feed](reads/pool-feed.md) | One feed for a pool, with a place for each position |
| [observers](reads/observers.md) | Following a live directory from another process |
| [safe-dumps-and-scans](reads/safe-dumps-and-scans.md) | Ages in a whole dump, one root for a long scan, and `erase` of an unused name |

## Storage and background work: `storage/`

| Entry | Decision |
|---|---|
| [shard-tree](storage/shard-tree.md) | A shard's log in memory, and its tables |
| [log-index](storage/log-index.md) | An index of the unflushed log that every copy keeps, and the stalls that it ended |
| [index-and-flush-cost](storage/index-and-flush-cost.md) | A cheaper sort for flushes, and three ways that did not make the index cheaper |
| [compaction](storage/compaction.md) | Trading bytes written against space and cold reads |
| [windows](storage/windows.md) | Sealing time windows, finding a key among them, and the counts of 2 TB. Its probe is [windows-probe.c](probes/windows-probe.c) |
| [directory](storage/directory.md) | A directory of conversations in each table, copies of counters, the size of windows, and zstd. Its probes are [directory-probe.rs](probes/directory-probe.rs) and [directory-text.py](probes/directory-text.py) |
| [packed-blocks](storage/packed-blocks.md) | Packing chat in columns, with zstd |
| [two-terabytes](storage/two-terabytes.md) | Retention's search, cold reads and restarts at 2 TB. Its model of scans is [large-scans-model.py](probes/large-scans-model.py) |
| [huge-pages](storage/huge-pages.md) | Huge pages for a large node's heap, touched ahead |
| [checkpoint-rounds](storage/checkpoint-rounds.md) | Logs that share a commit of the journal and a flush |
| [fewer-bytes](storage/fewer-bytes.md) | Counting bytes at the device, and logs that are flushed before they are synced |
| [steady-state](storage/steady-state.md) | The stalls that short runs hid |
| [dirty-pages](storage/dirty-pages.md) | Keeping the kernel from writing all logs at once |
| [giving-way](storage/giving-way.md) | Background work yields the disk to commits |
| [governor](storage/governor.md) | One owner for all pacing |
| [room](storage/room.md) | Taking room before bytes are read, decoded or built |
| [allocator](storage/allocator.md) | Keeping the process within its memory budget |
| [long-runs](storage/long-runs.md) | Why a node slowed down after some minutes, and the stall that is left |
| [space](storage/space.md) | One account of disk space |
| [reserve](storage/reserve.md) | The file that lets a full disk take deletes |
| [cached-is-not-durable](storage/cached-is-not-durable.md) | What a restart may not believe after a failed sync |
| [format-2](storage/format-2.md) | Changing the format after a release |
| [format-3](storage/format-3.md) | Frozen shapes, and versions in records |
| [lines](storage/lines.md) | Proving that a store passed through a root once its history is gone |
| [restart](storage/restart.md) | Commits that wait for logs to load, and opens that wait for flushes |
| [store-layers](storage/store-layers.md) | Letting the store's modules depend one way, and pinning libraries |
| [garbled-records](storage/garbled-records.md) | Telling a garbled record from a torn one |
| [twins](storage/twins.md) | Two copies of what every shard depends on |
| [copied-stores](storage/copied-stores.md) | What an open does about a store that was copied or linked |
| [changed-directory](storage/changed-directory.md) | A directory that changes under its writer |
| [disk-health](storage/disk-health.md) | Knowing that a disk is dead, without writing to it |

## Groups, letters and retention: `groups/`

| Entry | Decision |
|---|---|
| [chores](groups/chores.md) | Keeping a node's own work off replication's thread |
| [retention](groups/retention.md) | Expiry by rule, erasure, and moving keys with their ages |
| [clocks](groups/clocks.md) | Deleting by age when the clock may be wrong |
| [group-retention](groups/group-retention.md) | Retention, erasure and observers by group |
| [outbox-index](groups/outbox-index.md) | Finding letters and rules by an index, and a partition with five million groups |
| [timer-index](groups/timer-index.md) | Tying a timer to its key's life, and finding it by its deadline |
| [first-load](groups/first-load.md) | What a loaded timer counts from, so that no rerun brings a key back |
| [replays-after-loads](groups/replays-after-loads.md) | Whether a replayed letter applies, after any load of its receiver |
| [timers](groups/timers.md) | Deletes that a commit schedules, the partition's clock, and ages in a group |
| [legal-holds](groups/legal-holds.md) | Preserving what a held group deletes, and what an erasure can prove |
| [holds-that-users-cannot-tell](groups/holds-that-users-cannot-tell.md) | Range deletes, counters, retries and rules under a hold |
| [letters](groups/letters.md) | Letters between groups, limited certificates, and appended keys |
| [kept-letters](groups/kept-letters.md) | A sender keeps a letter until its receiver cannot lose it |
| [moves](groups/moves.md) | Moving keys between stores with their versions and receipts |
| [balancing](groups/balancing.md) | Which ranges move or split |
| [ordered-compactions](groups/ordered-compactions.md) | How a compaction reaches every copy, and an erased sender's name leaves its letters |

## Backups: `backups/`

| Entry | Decision |
|---|---|
| [images](backups/images.md) | One way to copy a store, for restores and for replicas |
| [backup-ages](backups/backup-ages.md) | How old a backup is, by no wall clock |
| [leaders-clock](backups/leaders-clock.md) | Whose clock dates a backup |
| [backup-keys](backups/backup-keys.md) | Encrypting backups |
| [backups](backups/backups.md) | Packs, history, and pruning without locks |
| [deadlines](backups/deadlines.md) | Backups, rebuilds, the scrub and retention at 2 TB |
| [beside-the-node](backups/beside-the-node.md) | Backing up without slowing commits |
| [first-backups](backups/first-backups.md) | Where a first backup may go |
| [landmarks](backups/landmarks.md) | Proving that a store went on from its last backup |
| [mixed-backups](backups/mixed-backups.md) | Backups while a partition's releases are mixed |
| [scheduled-backups](backups/scheduled-backups.md) | Which copy backs up, and restoring a whole cluster |

## Replication: `replication/`

| Entry | Decision |
|---|---|
| [raft-library](replication/raft-library.md) | How much of the `raft` crate to use |
| [untrusted-start](replication/untrusted-start.md) | Surviving a disk that was emptied or rolled back |
| [failover](replication/failover.md) | Closed connections as evidence, patience that follows the link, and warm heirs |
| [crowded-leaders](replication/crowded-leaders.md) | Sick leaders on real machines, whose followers are never quite well |
| [light-partitions](replication/light-partitions.md) | What an idle or lightly used partition sends, and how many callers it takes to move a leader |
| [slow-processors](replication/slow-processors.md) | Handing over to a quicker machine, and how to tell one |
| [sick-leaders](replication/sick-leaders.md) | Telling a sick leader from a busy one, and where leaders belong |
| [pauses](replication/pauses.md) | Why a node that was paused gives its lease up |
| [double-faults](replication/double-faults.md) | Which two faults heal with no person, and why the rest cannot |
| [replication-speed](replication/replication-speed.md) | Making three copies fast |
| [catching-up](replication/catching-up.md) | The pace of a replay or a fetch, and what it costs commits and reads |
| [slow-fetch](replication/slow-fetch.md) | A fetch that waited once for each file, or each part of one |
| [replica-parts](replication/replica-parts.md) | Giving elections, leading, following, members and reads their own state |
| [healing](replication/healing.md) | Repairing a copy with no operator |
| [reading-round-damage](replication/reading-round-damage.md) | Answering reads while a copy is damaged |
| [growing](replication/growing.md) | From one copy to three while serving, drains that reserve, and the upgrade from 0.1.0 |
| [standby-region](replication/standby-region.md) | Far learners as the standby region, and where its orders live |
| [dispensable-standbys](replication/dispensable-standbys.md) | How a lease is renewed without one standby, and why not without all |
| [takeover](replication/takeover.md) | Short leases that the catalogue vouches for, so that a region is replaced in seconds |
| [swaps](replication/swaps.md) | How a replacement takes its vote in one step |
| [peers-version-4](replication/peers-version-4.md) | Why a partition does not mix 0.4.0 with its successor |

## The cluster's control: `control/`

| Entry | Decision |
|---|---|
| [cluster](control/cluster.md) | A map that no one node holds |
| [kubernetes](control/kubernetes.md) | One StatefulSet, a drain before each stop, and a command that grows a pool |
| [cluster-status](control/cluster-status.md) | Asking a thousand nodes in two seconds |
| [one-reconcile](control/one-reconcile.md) | One leader decides what serves after a whole pool is restored |
| [catalogue](control/catalogue.md) | Elections that an old disk could win, and whom they ask |
| [notes](control/notes.md) | Noting each partition's position, so that an old disk shows |
| [controller](control/controller.md) | Spares, brakes and retirement, on up to 900 nodes |
| [epochs](control/epochs.md) | Telling two histories apart after a forced recovery |
| [accepted-losses](control/accepted-losses.md) | What `--accept-data-loss` accepts |
| [confirm-as-recovery](control/confirm-as-recovery.md) | Why `cluster confirm` starts no epoch |
| [sides](control/sides.md) | Which of two forced recoveries stands, with no clock |
| [leases](control/leases.md) | How nodes that are cut off stop before a forced recovery serves |
| [read-back](control/read-back.md) | What commands inferred, and where they read it now |
| [reruns](control/reruns.md) | How a command shuts out what an interrupted run has left on its way |
| [rolling-upgrades](control/rolling-upgrades.md) | Upgrading one node at a time: a floor for each partition, and then a level for the cluster |
| [control-from-a-seed](control/control-from-a-seed.md) | Running whole clusters of the real program from a seed, and the planted bugs that it finds. They are in [control-plants.patch](patches/control-plants.patch) |

## The network: `network/`

| Entry | Decision |
|---|---|
| [network](network/network.md) | The memory and cost of a request's path through a node |
| [connections](network/connections.md) | One way to reach a node, with limits, lookups and a check of who answers |
| [packets](network/packets.md) | The packets and wake-ups of a batch, and where a commit's time goes between machines |
| [direct-calls](network/direct-calls.md) | The streams of commits and reads in frames of their own, and pings only while an answer is overdue |
| [behind-a-proxy](network/behind-a-proxy.md) | Finding a silent node behind a proxy that answers pings |
| [overload](network/overload.md) | Who refuses under overload, and telling it from a burst |
| [shares](network/shares.md) | Keeping a flood outside the store, and counting for `top` |
| [surroundings](network/surroundings.md) | A log that cannot be written, and callers that say nothing |
| [waiting-requests](network/waiting-requests.md) | Requests that wait for a partition |
| [what-a-tenant-may-affect](network/what-a-tenant-may-affect.md) | Complaints, traces and numbers, which all of a partition's tenants share |

## Clients and retries: `clients/`

| Entry | Decision |
|---|---|
| [client](clients/client.md) | Keeping commits in order and applying each once, through failovers |
| [identities](clients/identities.md) | Remembering commits for retries, in bounded space |
| [born-in-groups](clients/born-in-groups.md) | Where an identity is judged, and when it needs `born` |
| [bare-identities](clients/bare-identities.md) | What an answer may say of an identity that was first sent with no `born` |
| [proof-of-no-effect](clients/proof-of-no-effect.md) | When a commit that applied nothing may be called refused |
| [large-pools](clients/large-pools.md) | What idle and waiting clients cost, and the first limit at 3,000 partitions |
| [crowds](clients/crowds.md) | One budget for searches, waits that follow round trips, and streams that stay |
| [lone-requests](clients/lone-requests.md) | What a request that travels alone costs its client, above the transport |
| [crowds-of-readers](clients/crowds-of-readers.md) | Hedges and the choice of a follower, when a thousand clients see the same thing |
| [crowds-on-many-machines](clients/crowds-on-many-machines.md) | 1,000 clients of 300 partitions, and of a busy one, over a real network |
| [conveniences](clients/conveniences.md) | Transactions, conflicts' fields, listings and a feed that keeps a copy |
| [gateway](clients/gateway.md) | HTTP for any language, within a bound on memory |
| [gateway-room](clients/gateway-room.md) | How snapshots take turns, and stuck commits leave room for others |
| [one-request-fails-alone](clients/one-request-fails-alone.md) | Keeping a request that no node would take out of a shared stream |
| [idempotency-keys](clients/idempotency-keys.md) | Retries through any gateway, and why a conflict is saved |
| [python-client](clients/python-client.md) | One logic for the blocking and the async client |
| [typescript-client](clients/typescript-client.md) | The same core for Node.js |
| [single-calls-and-loads](clients/single-calls-and-loads.md) | Single gRPC calls, `load`, and TypeScript's scans |

## Testing and building: `testing/`

| Entry | Decision |
|---|---|
| [build](testing/build.md) | Link-time and profile-guided optimization, and a quick release build |
| [ci](testing/ci.md) | Where CI's time goes, and the faults of the promises' checker |
| [every-script](testing/every-script.md) | All reproductions on 0.4.0, in their present and their first form |
| [harness](testing/harness.md) | What the Python rigs share, why there are still two judges, and whether the ported scripts still catch their bugs |
| [newcomer-trial](testing/newcomer-trial.md) | A deployment, a service and a restore by a model that had read only the manual |
| [fault-tests](testing/fault-tests.md) | How the fault tests know the right answer, and what they found |
| [forged-store](testing/forged-store.md) | Loading a node of 2 TB on a disk of a few gigabytes |
| [independent-check](testing/independent-check.md) | Checking the promises through the binary alone |
| [manual-and-layers](testing/manual-and-layers.md) | A manual for one set-up, its peer in the README, and layers for the backups, the client and the server |
| [review](testing/review.md) | Reading for the bugs that a simulation cannot see |
| [load-generator](testing/load-generator.md) | Checking every answer in bounded memory |
| [limits](testing/limits.md) | What no fix can prevent, and why |
| [weaker-promises](testing/weaker-promises.md) | Each place where the manual promised less than the brief or the design |
| [blunted-tests](testing/blunted-tests.md) | Tests that the fixes kept from failing, as the planted bugs showed |
| [promises](testing/promises.md) | Each promise against a record of requests under faults |
| [audit-of-0.4.0](testing/audit-of-0.4.0.md) | The same for 0.4.0, with groups, spares and all three clients |
| [last-audit](testing/last-audit.md) | The same for 0.6.0, with timers, holds, gateways and a standby region |
| [second-reading](testing/second-reading.md) | The tests and promises that got weaker since then, by a reader who wrote none |
| [admitted-faults](testing/admitted-faults.md) | Which of the stalls and shortfalls that 0.4.0 admitted break a promise |
| [leads](testing/leads.md) | What testers tried without a find, and what they left |
| [changed-tests](testing/changed-tests.md) | The tests that the fixes after 0.4.0 changed, by a reader who wrote none |

## Figures: `figures/`

| Entry | Decision |
|---|---|
| [peers](figures/peers.md) | Setting up other stores fairly |
| [fleet-0.1.0](figures/fleet-0.1.0.md) | The runs on 30 to 999 machines before the first release |
| [fleet-0.2.0](figures/fleet-0.2.0.md) | The runs on up to 900 machines that 0.3.0 reported |
| [fleet-0.6.0](figures/fleet-0.6.0.md) | The runs on up to 500 machines that 0.6.0 reported |
| [thirty-machines](figures/thirty-machines.md) | Whether 0.4.0's gains survive a real network |
| [fleet](figures/fleet.md) | Testing hundreds of machines |
| [figures-0.6.0](figures/figures-0.6.0.md) | The measurements that 0.6.0's manual had, with few clients |
| [figures-0.4.0](figures/figures-0.4.0.md) | What 0.4.0 measured on one machine, against 0.3.0 and the first version |
| [figures-0.2.0](figures/figures-0.2.0.md) | What 0.2.0 measured on one machine, and what its gains cost |
| [figures-0.1.0](figures/figures-0.1.0.md) | The measurements that the first release's manual had |
| [cost-of-fixes](figures/cost-of-fixes.md) | What the fixes cost in speed, taken together |
| [closing-losses](figures/closing-losses.md) | What format 3 and its fixes cost, their records under faults, and the tests that got weaker |
| [cost-after-0.4.0](figures/cost-after-0.4.0.md) | What those fixes cost in speed, taken together |
| [cost-after-0.6.0](figures/cost-after-0.6.0.md) | What the fixes after 0.6.0 cost in speed, in the production setting |
| [cost-after-0.5.0](figures/cost-after-0.5.0.md) | What the fixes after 0.5.0 cost in speed, in the production setting |

## Patches: `patches/`

A patch holds options that were built and lost. Try one on its own commit, since few apply to later ones:

```sh
git worktree add ../trial COMMIT && git -C ../trial apply "$PWD/journal/patches/NAME.patch"
```

| Patch | Applies to | Entry |
|---|---|---|
| [beside-the-node.patch](patches/beside-the-node.patch) | `ce9a70f` | beside-the-node |
| [client-wakeups.patch](patches/client-wakeups.patch) | `0979e21` | lone-requests |
| [busy-streams.patch](patches/busy-streams.patch) | `6e465011` | busy-streams, merges-for-scans |
| [confirm-as-recovery.patch](patches/confirm-as-recovery.patch) | `0d1df4e` | confirm-as-recovery |
| [compaction.patch](patches/compaction.patch) | `b6eace5` | compaction |
| [windows.patch](patches/windows.patch) | `ef0a97e` | windows |
| [directory-zstd.patch](patches/directory-zstd.patch) | `f0e6d17` | directory |
| [spread-hashing.patch](patches/spread-hashing.patch) | `d7afe88` | appends |
| [early-write.patch](patches/early-write.patch) | `a76e284` | steady-state |
| [giving-way.patch](patches/giving-way.patch) | `89bef4b` | giving-way |
| [hashing.patch](patches/hashing.patch) | `b584e4e` | hashing |
| [interleaved-reads.patch](patches/interleaved-reads.patch) | `c6fcd7c` | read-cost |
| [no-helper.patch](patches/no-helper.patch) | `da86eba` | helper-process |
| [wide-opens.patch](patches/wide-opens.patch) | `da86eba` | helper-process |
| [index-job.patch](patches/index-job.patch) | `3ca49e2` | index-and-flush-cost |
| [early-exit.patch](patches/early-exit.patch) | `7b9a93f` | index-and-flush-cost |
| [log-index.patch](patches/log-index.patch) | `8b28a82` | log-index |
| [warm-logs.patch](patches/warm-logs.patch) | `6502b0d` | log-index |
| [observers.patch](patches/observers.patch) | `a211922` | observers |
| [one-loop.patch](patches/one-loop.patch) | `710e150` | commit-path |
| [other-orders.patch](patches/other-orders.patch) | `789b14d` | commit-speed |
| [parallel-format.patch](patches/parallel-format.patch) | `8997f65` | beside-the-node |
| [read-spread.patch](patches/read-spread.patch) | `4dbedb5` | catching-up |
| [second-use.patch](patches/second-use.patch) | `8cb2edb` | rings |
| [read-threads.patch](patches/read-threads.patch) | `91b32b9` | read-speed |
| [rebuild-pace.patch](patches/rebuild-pace.patch) | `81c6236` | catching-up |
| [flips.patch](patches/flips.patch) | `79ac05ee` | production-rows |
| [lone-reads.patch](patches/lone-reads.patch) | `fab5810a` | read-heavy-loads |
| [cores.patch](patches/cores.patch) | `4c06cdf3` | cores |
| [four-cores.patch](patches/four-cores.patch) | `b16543e7` | four-cores |
| [huge-pages.patch](patches/huge-pages.patch) | `2c961ad2` | sieves |
| [small-node-tails.patch](patches/small-node-tails.patch) | `056eb79e` | small-node-tails |
| [slowest-hundredth.patch](patches/slowest-hundredth.patch) | `181bacc5` | slowest-hundredth |
| [shorter-waits.patch](patches/shorter-waits.patch) | `ab1a6149` | slowest-hundredth |
| [wider-window.patch](patches/wider-window.patch) | `ba75e93f` | crowded-leaders |
| [lulls.patch](patches/lulls.patch) | `443a7b50` | lulls |
| [order-for-scans.patch](patches/order-for-scans.patch) | `edadb8cb` | busy-batches |
| [waits.patch](patches/waits.patch) | `ae6f7b61` | waits |
| [refuse-a-replaced-survivor.patch](patches/refuse-a-replaced-survivor.patch) | `eedb0c75` | bug 1894 |
| [turns.patch](patches/turns.patch) | `846b60cd` | turns-of-a-thread |
| [rootless-entries.patch](patches/rootless-entries.patch) | `a6097cd` | replication-speed |

## Probes: `probes/`

These are the small programs and models that some entries measured with. Each entry links to its own.

## Bugs: `bugs/`

Each bug has an entry under its number: who found it, how it showed, its cause, its fix and its test. [The index](bugs/README.md) lists them by area.
