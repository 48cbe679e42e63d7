# The journal

Each entry is one decision: the problem, the options with their numbers, the choice, and what failed. An entry describes the code as it was
then, and is not kept up to date. The [manual](../README.md#the-manual) describes the product as it is.

## Commits

| Entry | Decision |
|---|---|
| [baseline](baseline.md) | The first working build, against which later ones are timed |
| [jobs-not-threads](jobs-not-threads.md) | Cutting the store's work into jobs, so that it can be simulated |
| [commit-log](commit-log.md) | The commit log's files, and telling a torn tail from damage |
| [carry-limit](carry-limit.md) | How much of a batch is copied into its record |
| [commit-speed](commit-speed.md) | Following the library's bottleneck, stage by stage |
| [overlapping-syncs](overlapping-syncs.md) | Several syncs of the commit log at once |
| [held-searches](held-searches.md) | Waiting for a leader without polling |
| [hashing](hashing.md) | Hashing many small inputs at once |
| [commit-path](commit-path.md) | What a commit costs on nodes of one or two cores |
| [ordering](ordering.md) | Counters, appends and conditions in the order stage |
| [batching](batching.md) | When to cut a batch; wide commits, mappings and huge pages |
| [four-cores](four-cores.md) | What fills up at 60,000 commits a second, and one network thread |
| [waits](waits.md) | Scheduler slices, the gap between batches, cold keys, and what four cores waste |
| [small-node-tails](small-node-tails.md) | Stray reads, filling trees during the sync, and bursts of background work |
| [slowest-hundredth](slowest-hundredth.md) | Counting the slow commits, the last run's inodes, and switches that flip within a run |
| [production-setting](production-setting.md) | One setting for every headline, and what its slowest commits wait for. The prototypes are [tail-study.patch](tail-study.patch) and [cpu-study.patch](cpu-study.patch) |
| [slow-log](slow-log.md) | Stamps on each batch, so that a slow request says what it waited for |
| [busy-batches](busy-batches.md) | Fewer batches on a busy machine, a quicker decoder, and a trial of ordering keys only for scans |
| [lulls](lulls.md) | Why background work does not wait for idle time, and no thread is in the idle class |
| [roads-not-taken](roads-not-taken.md) | Three gains that would bend a rule: lazy shard logs, logs made ahead, and a late sync of the mark |
| [build](build.md) | Link-time and profile-guided optimization, and a quick release build |
| [ci](ci.md) | Where CI's time goes, and the faults of the promises' checker |
| [identities](identities.md) | Remembering commits for retries, in bounded space |
| [append](append.md) | Appending after keys that were put |
| [numbers](numbers.md) | Keeping each prefix's highest number exactly, through moves and revivals |
| [returned](returned.md) | When a root counts as returned |
| [unreturned](unreturned.md) | Checkpoints that pass the last returned root |

## Storage and background work

| Entry | Decision |
|---|---|
| [shard-tree](shard-tree.md) | A shard's log in memory, and its tables |
| [log-index](log-index.md) | An index of the unflushed log that every copy keeps, and the stalls that it ended |
| [index-and-flush-cost](index-and-flush-cost.md) | A cheaper sort for flushes, and three ways that did not make the index cheaper |
| [compaction](compaction.md) | Trading bytes written against space and cold reads |
| [windows](windows.md) | Sealing time windows, finding a key among them, and the counts of 2 TB. Its probe is [windows-probe.c](windows-probe.c) |
| [directory](directory.md) | A directory of conversations in each table, copies of counters, the size of windows, and zstd. Its probes are [directory-probe.rs](directory-probe.rs) and [directory-text.py](directory-text.py) |
| [packed-blocks](packed-blocks.md) | Packing chat in columns, with zstd |
| [two-terabytes](two-terabytes.md) | Retention's search, cold reads and restarts at 2 TB. Its model of scans is [large-scans-model.py](large-scans-model.py) |
| [huge-pages](huge-pages.md) | Huge pages for a large node's heap, touched ahead |
| [read-speed](read-speed.md) | Making gets and scans cheap |
| [read-cost](read-cost.md) | Fewer cache misses for a read, excerpts of scans, and overlapping barriers |
| [rings](rings.md) | Reads that suspend on io_uring, and too many reads |
| [sieves](sieves.md) | Warm reads after the first flushes, and huge pages |
| [read-turns](read-turns.md) | Who gets the read threads, and followers that are slow together |
| [latest-pages](latest-pages.md) | Why reads waited 75 ms, and pages that follow the log |
| [callers-threads](callers-threads.md) | Threads for callers apart from Raft's, and followers that are swamped |
| [single-calls-and-loads](single-calls-and-loads.md) | Single gRPC calls, `load`, and TypeScript's scans |
| [beyond-memory](beyond-memory.md) | Reads and commits with far more data than memory |
| [appends](appends.md) | One system call for a batch's appends, and where the bytes go |
| [helper-process](helper-process.md) | Mapped logs again, in a process of their own |
| [feeds](feeds.md) | Reading history once for thousands of feeds |
| [lagging-feeds](lagging-feeds.md) | Reading it once for those that are behind, too |
| [checkpoint-rounds](checkpoint-rounds.md) | Logs that share a commit of the journal and a flush |
| [fewer-bytes](fewer-bytes.md) | Counting bytes at the device, and logs that are flushed before they are synced |
| [steady-state](steady-state.md) | The stalls that short runs hid |
| [dirty-pages](dirty-pages.md) | Keeping the kernel from writing all logs at once |
| [giving-way](giving-way.md) | Background work yields the disk to commits |
| [governor](governor.md) | One owner for all pacing |
| [allocator](allocator.md) | Keeping the process within its memory budget |
| [long-runs](long-runs.md) | Why a node slowed down after some minutes, and the stall that is left |
| [space](space.md) | One account of disk space |
| [reserve](reserve.md) | The file that lets a full disk take deletes |
| [retention](retention.md) | Expiry by rule, erasure, and moving keys with their ages |
| [clocks](clocks.md) | Deleting by age when the clock may be wrong |
| [cached-is-not-durable](cached-is-not-durable.md) | What a restart may not believe after a failed sync |
| [directory](directory.md) | A directory that changes under its writer |
| [format-2](format-2.md) | Changing the format after a release |
| [format-3](format-3.md) | Frozen shapes, and versions in records |
| [lines](lines.md) | Proving that a store passed through a root once its history is gone |
| [restart](restart.md) | Commits that wait for logs to load, and opens that wait for flushes |
| [group-retention](group-retention.md) | Retention, erasure and observers by group |
| [timers](timers.md) | Deletes that a commit schedules, the partition's clock, and ages in a group |
| [pool-feed](pool-feed.md) | One feed for a pool, with a place for each position |
| [letters](letters.md) | Letters between groups, limited certificates, and appended keys |
| [moves](moves.md) | Moving keys between stores with their versions and receipts |
| [balancing](balancing.md) | Which ranges move or split |
| [controller](controller.md) | Spares, brakes and retirement, on up to 900 nodes |

## Observers and backups

| Entry | Decision |
|---|---|
| [observers](observers.md) | Following a live directory from another process |
| [images](images.md) | One way to copy a store, for restores and for replicas |
| [backup-ages](backup-ages.md) | How old a backup is, by no wall clock |
| [backup-keys](backup-keys.md) | Encrypting backups |
| [backups](backups.md) | Packs, history, and pruning without locks |
| [deadlines](deadlines.md) | Backups, rebuilds, the scrub and retention at 2 TB |
| [beside-the-node](beside-the-node.md) | Backing up without slowing commits |
| [first-backups](first-backups.md) | Where a first backup may go |
| [landmarks](landmarks.md) | Proving that a store went on from its last backup |
| [mixed-backups](mixed-backups.md) | Backups while a partition's releases are mixed |
| [scheduled-backups](scheduled-backups.md) | Which copy backs up, and restoring a whole cluster |

## Replication and clusters

| Entry | Decision |
|---|---|
| [raft-library](raft-library.md) | How much of the `raft` crate to use |
| [untrusted-start](untrusted-start.md) | Surviving a disk that was emptied or rolled back |
| [failover](failover.md) | Closed connections as evidence, patience that follows the link, and warm heirs |
| [sick-leaders](sick-leaders.md) | Telling a sick leader from a busy one, and where leaders belong |
| [catalogue](catalogue.md) | Elections that an old disk could win, and whom they ask |
| [double-faults](double-faults.md) | Which two faults heal with no person, and why the rest cannot |
| [notes](notes.md) | Noting each partition's position, so that an old disk shows |
| [replication-speed](replication-speed.md) | Making three copies fast |
| [catching-up](catching-up.md) | The pace of a replay or a fetch, and what it costs commits and reads |
| [slow-fetch](slow-fetch.md) | A fetch that waited once for each file, or each part of one |
| [replica-parts](replica-parts.md) | Giving elections, leading, following, members and reads their own state |
| [disk-health](disk-health.md) | Knowing that a disk is dead, without writing to it |
| [store-layers](store-layers.md) | Letting the store's modules depend one way, and pinning libraries |
| [healing](healing.md) | Repairing a copy with no operator |
| [garbled-records](garbled-records.md) | Telling a garbled record from a torn one |
| [twins](twins.md) | Two copies of what every shard depends on |
| [reading-round-damage](reading-round-damage.md) | Answering reads while a copy is damaged |
| [growing](growing.md) | From one copy to three while serving, drains that reserve, and the upgrade from 0.1.0 |
| [epochs](epochs.md) | Telling two histories apart after a forced recovery |
| [cluster](cluster.md) | A map that no one node holds |
| [cluster-status](cluster-status.md) | Asking a thousand nodes in two seconds |

## The network and clients

| Entry | Decision |
|---|---|
| [network](network.md) | The memory and cost of a request's path through a node |
| [connections](connections.md) | One way to reach a node, with limits, lookups and a check of who answers |
| [packets](packets.md) | The packets and wake-ups of a batch, and where a commit's time goes between machines |
| [overload](overload.md) | Who refuses under overload, and telling it from a burst |
| [shares](shares.md) | Keeping a flood outside the store, and counting for `top` |
| [reads-beside-commits](reads-beside-commits.md) | Read threads, and which copy answers a read |
| [surroundings](surroundings.md) | A log that cannot be written, and callers that say nothing |
| [client](client.md) | Keeping commits in order and applying each once, through failovers |
| [conveniences](conveniences.md) | Transactions, conflicts' fields, listings and a feed that keeps a copy |
| [gateway](gateway.md) | HTTP for any language, within a bound on memory |
| [idempotency-keys](idempotency-keys.md) | Retries through any gateway, and why a conflict is saved |
| [python-client](python-client.md) | One logic for the blocking and the async client |
| [typescript-client](typescript-client.md) | The same core for Node.js |

## Testing and measuring

| Entry | Decision |
|---|---|
| [every-script](every-script.md) | All reproductions on 0.4.0, in their present and their first form |
| [harness](harness.md) | What the Python rigs share, why there are still two judges, and whether the ported scripts still catch their bugs |
| [newcomer-trial](newcomer-trial.md) | A deployment, a service and a restore by a model that had read only the manual |
| [fault-tests](fault-tests.md) | How the fault tests know the right answer, and what they found |
| [forged-store](forged-store.md) | Loading a node of 2 TB on a disk of a few gigabytes |
| [independent-check](independent-check.md) | Checking the promises through the binary alone |
| [review](review.md) | Reading for the bugs that a simulation cannot see |
| [load-generator](load-generator.md) | Checking every answer in bounded memory |
| [peers](peers.md) | Setting up other stores fairly |
| [fleet-0.1.0](fleet-0.1.0.md) | The runs on 30 to 999 machines before the first release |
| [fleet-0.2.0](fleet-0.2.0.md) | The runs on up to 900 machines that 0.3.0 reported |
| [thirty-machines](thirty-machines.md) | Whether 0.4.0's gains survive a real network |
| [fleet](fleet.md) | Testing hundreds of machines |
| [figures-0.4.0](figures-0.4.0.md) | What 0.4.0 measured on one machine, against 0.3.0 and the first version |
| [figures-0.2.0](figures-0.2.0.md) | What 0.2.0 measured on one machine, and what its gains cost |
| [figures-0.1.0](figures-0.1.0.md) | The measurements that the first release's manual had |

## Patches

A patch holds options that were built and lost. Try one on its own commit, since few apply to later ones:

```sh
git worktree add ../trial COMMIT && git -C ../trial apply "$PWD/journal/NAME.patch"
```

| Patch | Applies to | Entry |
|---|---|---|
| [beside-the-node.patch](beside-the-node.patch) | `ce9a70f` | beside-the-node |
| [confirm-as-recovery.patch](confirm-as-recovery.patch) | `0d1df4e` | confirm-as-recovery |
| [compaction.patch](compaction.patch) | `b6eace5` | compaction |
| [windows.patch](windows.patch) | `ef0a97e` | windows |
| [directory-zstd.patch](directory-zstd.patch) | `f0e6d17` | directory |
| [spread-hashing.patch](spread-hashing.patch) | `d7afe88` | appends |
| [early-write.patch](early-write.patch) | `a76e284` | steady-state |
| [giving-way.patch](giving-way.patch) | `89bef4b` | giving-way |
| [hashing.patch](hashing.patch) | `b584e4e` | hashing |
| [interleaved-reads.patch](interleaved-reads.patch) | `c6fcd7c` | read-cost |
| [no-helper.patch](no-helper.patch) | `da86eba` | helper-process |
| [wide-opens.patch](wide-opens.patch) | `da86eba` | helper-process |
| [index-job.patch](index-job.patch) | `3ca49e2` | index-and-flush-cost |
| [early-exit.patch](early-exit.patch) | `7b9a93f` | index-and-flush-cost |
| [log-index.patch](log-index.patch) | `8b28a82` | log-index |
| [warm-logs.patch](warm-logs.patch) | `6502b0d` | log-index |
| [observers.patch](observers.patch) | `a211922` | observers |
| [one-loop.patch](one-loop.patch) | `710e150` | commit-path |
| [other-orders.patch](other-orders.patch) | `789b14d` | commit-speed |
| [parallel-format.patch](parallel-format.patch) | `8997f65` | beside-the-node |
| [read-spread.patch](read-spread.patch) | `4dbedb5` | catching-up |
| [second-use.patch](second-use.patch) | `8cb2edb` | rings |
| [read-threads.patch](read-threads.patch) | `91b32b9` | read-speed |
| [rebuild-pace.patch](rebuild-pace.patch) | `81c6236` | catching-up |
| [four-cores.patch](four-cores.patch) | `b16543e7` | four-cores |
| [huge-pages.patch](huge-pages.patch) | `2c961ad2` | sieves |
| [routes.patch](routes.patch) | `ad432237` | two-terabytes |
| [small-node-tails.patch](small-node-tails.patch) | `056eb79e` | small-node-tails |
| [slowest-hundredth.patch](slowest-hundredth.patch) | `181bacc5` | slowest-hundredth |
| [shorter-waits.patch](shorter-waits.patch) | `ab1a6149` | slowest-hundredth |
| [lulls.patch](lulls.patch) | `443a7b50` | lulls |
| [order-for-scans.patch](order-for-scans.patch) | `edadb8cb` | busy-batches |
| [waits.patch](waits.patch) | `ae6f7b61` | waits |
| [rootless-entries.patch](rootless-entries.patch) | `a6097cd` | replication-speed |

## Bugs

[Each bug](bugs) has an entry under its number: who found it, how it showed, its cause, its fix and its test.

| Entry | Decision |
|---|---|
| [limits](limits.md) | What no fix can prevent, and why |
| [weaker-promises](weaker-promises.md) | Each place where the manual promised less than the brief or the design |
| [control-from-a-seed](control-from-a-seed.md) | Running whole clusters of the real program from a seed, and the planted bugs that it finds. They are in [control-plants.patch](control-plants.patch) |
| [blunted-tests](blunted-tests.md) | Tests that the fixes kept from failing, as the planted bugs showed |
| [promises](promises.md) | Each promise against a record of requests under faults |
| [last-audit](last-audit.md) | The same for 0.4.0, with groups, spares and all three clients |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes cost in speed, taken together |
| [closing-losses](closing-losses.md) | What format 3 and its fixes cost, their records under faults, and the tests that got weaker |
| [second-reading](second-reading.md) | The tests and promises that got weaker since then, by a reader who wrote none |
| [accepted-losses](accepted-losses.md) | What `--accept-data-loss` accepts |
| [confirm-as-recovery](confirm-as-recovery.md) | Why `cluster confirm` starts no epoch |
| [sides](sides.md) | Which of two forced recoveries stands, with no clock |
| [leases](leases.md) | How nodes that are cut off stop before a forced recovery serves |
| [waiting-requests](waiting-requests.md) | Requests that wait for a partition |
| [born-in-groups](born-in-groups.md) | Where an identity is judged, and when it needs `born` |
| [reruns](reruns.md) | How a command shuts out what an interrupted run has left on its way |
| [ordered-compactions](ordered-compactions.md) | How a compaction reaches every copy, and an erased sender's name leaves its letters |
| [safe-dumps-and-scans](safe-dumps-and-scans.md) | Ages in a whole dump, one root for a long scan, and `erase` of an unused name |
| [kept-letters](kept-letters.md) | A sender keeps a letter until its receiver cannot lose it |
| [copied-stores](copied-stores.md) | What an open does about a store that was copied or linked |
| [proof-of-no-effect](proof-of-no-effect.md) | When a commit that applied nothing may be called refused |
| [bare-identities](bare-identities.md) | What an answer may say of an identity that was first sent with no `born` |
| [swaps](swaps.md) | How a replacement takes its vote in one step |
| [rolling-upgrades](rolling-upgrades.md) | Upgrading one node at a time: a floor for each partition, and then a level for the cluster |
| [peers-version-4](peers-version-4.md) | Why a partition does not mix 0.4.0 with its successor |
| [admitted-faults](admitted-faults.md) | Which of the stalls and shortfalls that 0.4.0 admitted break a promise |
| [leads](leads.md) | What testers tried without a find, and what they left |
| [changed-tests](changed-tests.md) | The tests that the fixes after 0.4.0 changed, by a reader who wrote none |
| [cost-after-0.4.0](cost-after-0.4.0.md) | What those fixes cost in speed, taken together |
| [cost-after-0.5.0](cost-after-0.5.0.md) | What the fixes after 0.5.0 cost in speed, in the production setting |
