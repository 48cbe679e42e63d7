# Fault tests: how they judge, and what they found

## The problem

A torn commit loses messages or shows phantom ones, and it happens at moments that no hand-written test picks. The
tests had to make the worst moments cheap, and had to know the right answer afterward.

## Knowing the right answer

After a crash, any of the unanswered commits may have been applied, and after a disk error they need not be a prefix
of what was sent.

| Option | Why not, or why |
|---|---|
| Compare with the model after each prefix of the commits sent | Wrong once a batch in the middle is refused and its answer is lost. Not built |
| Search the subsets of unanswered commits for one that gives the root | Exponential, with hundreds in flight. Not built |
| Read the order from the change feed | Needs history, and trusts the code under test. Not built |
| Each commit also puts a marker, whose version is its `seq` | Chosen. One scan gives the order, and the same ledger then serves the simulation, real threads and real processes |

The markers' price is that every commit with operations changes a shard and is never only deletes. Those two cases
have tests of their own, with no marker.

A sweep does not run the workload again for each crash. A hook copies the disk, unsynced work included, before each
call, and the copies are crashed afterward. Sectors are shared between copies, so that costs little.

The simulated disk is itself only a belief about Linux. One test makes 3,000 random calls, locks included, on it and
on a real directory, and compares every answer.

## What was found

No bug that was found lost a commit to a crash alone. The serious ones all needed two faults, or two jobs at once.

| Bug | Harm | Found by |
|---|---|---|
| Recovery checked a record, then read it again to write it back. If its write-back had failed and the page was evicted in between, recovery saved zeros | Lost saved commits | A storm: 1 of the first 20,000 |
| A writer died between blanking a record and syncing the blank. Recovery saw nothing to void, and removed the record's shard bytes. A power loss brought the record back | A phantom commit, in damaged shards | Storms, once they aimed their faults |
| Compaction synced the commit log while a record there waited for its own sync, and so took its error | Lost saved commits | Real threads: 1 of 1,500 runs |
| A writer died before syncing a new segment's name, with no record written. The next took the store for closed, and relied on the name | Did not open after a power loss | A storm: 1 of 180,000 |
| A store with no manifest and no shard file was taken for a half-made one, though its commit log had records | `--create` wiped it | Reading the code |
| The watermark file was made at open, and not synced | Did not open on a full disk after a power loss | A story |
| An old manifest's removal was not synced, so it could stand in for a lost newer one | The error named the wrong file | The damage sweep |
| A refused batch's log file was kept as history if its removal had failed | A trace, for up to an hour | Storms |
| A page's length from a manifest was allocated unchecked | An abort, given a forged hash | Seeded mutation |
| A table with keys out of order led a scan round in circles | A hang, given a forged checksum | Seeded mutation |
| The first commit after an open synced the logs' directory for no reason | One extra sync | `strace` |

The first four are one kind: trusting the cache, or a sync, for more than it says. Each is now a story in
`crashes.rs`.

## Wrong guesses

**That uniform faults would do.** The first storms killed the process at a random call, and failed once in 20,000
runs. Most calls are reads and appends. Aiming each life's faults at one kind of call in one directory, with shorter
lives and failed write-backs between them, gave 10 failures in 12,460 runs, before anything was fixed.

**That the pipeline was being tested.** The store starts a second batch behind an unsynced one only when 256 commits
wait, so bursts of a dozen never had two records in flight. Storms now send floods.

**That a blocking call could be treated as a step.** Storms called `compact` with nothing arriving meanwhile, so
180,000 of them missed the stolen error. With commits arriving during such calls, 4 of 10,000 failed on it, and so did
the sweep. Real threads stay in the suite, since they find what the author of a workload did not think of.

**Why a torn commit's bytes came back, three times.** Storms showed them under carried parts: recovery cut a log
without syncing it, carried parts were written over that place, and a second power loss undid both. That looked too
cruel for a journaling file system, until the power-loss test found such a trace on ext4 in its first run.

| Guess and remedy | On ext4 |
|---|---|
| The cut was undone: sync it | Passed once, and was believed. Then 6 of 15 runs showed a trace |
| The cut leaves the bytes in the last block: blank them and sync, then cut | 14 of 30 runs showed a trace |
| Record what each recovery could see | In all 3 failures looked at, the bytes had been past the file's end |

So the first power loss had saved a data block and not the new length. No call could see those bytes, until a second
power loss saved a longer length and not the carried parts. Recovery cannot cut what it cannot see.

| Remedy | Verdict |
|---|---|
| Compare every unsynced stretch of log with its copies at open, or write them all again | Makes each restart wait for a checkpoint's work, to remove bytes that nothing reads. Not built |
| Blank those stretches at open, since reads use the copies | Gives up space that the next checkpoint needs back, perhaps on a full disk. Not built |
| Leave them to the checkpoint that syncs their log, which writes those stretches again anyway | Chosen, and stated in `docs/concepts/guarantees.md` |

Blanking before the cut stayed, since it closes the case that the storms found, at one sync for each shard that was in
flight. The simulation's search for traces passes over the two places that nothing reads, and over no carried part once
a checkpoint has synced it. The real-process tests take a checkpoint and then pass over nothing. The simulated disk
was kinder than ext4 here: it never shows bytes from past a file's end.

**That a checkpoint's bytes would not grow with the shard count.** With three dirty shards it made the same number of calls
and wrote 2 KB at 16 shards, 13 KB at 4,096 and 41 KB at 65,536, because the manifest has a reference for each page of
64 shards. The test's first bound, 32 KiB, was a guess; it is now 16 KiB and a byte a shard.

## What these tests do not see

- Work in memory for each shard. The counts are of disk calls, bytes and files.
- Overlapping jobs, in a way that replays. Only the tests on real threads have them.
- A disk that writes to the wrong place, or tears a sector.
- File systems other than ext4 and tmpfs.

## Returned is not synced here

One cluster storm in 100,000 left a follower unable to start: two records were missing below its manifest. Their sync had failed, and
the next open found them in the page cache. Recovery writes such records again, but looked for them only among the unreturned ones.
On a lone node returned implies synced. A follower's record says what the *leader* has returned, which the other two copies may have saved
without it. Recovery now rewrites every record that nothing vouches for, returned or not.

## Full runs up to 0.3.0

On a shared 32-core AMD EPYC virtual machine with Linux 7.3 and ext4. Rows that name no commit were last measured for 0.1.0.

| Run | Result |
|---|---|
| `storm`, 100,000 runs at `f67d695` | All passed: 11.7 million saved commits, 325,597 power losses, 224,322 kills, 136,786 failed syncs and 1.1 million tables removed |
| Cluster storms, 57,000 seeds of five storms each at `f67d695` | One failed, and passes since bug 504 was fixed. The others passed |
| Crash sweep | 376 to 406 calls change the disk, by carry limit. Five crashes before each |
| Real threads, 1,500 runs | All passed |
| Power loss on ext4, 40 runs of 6 | All passed |
| Planted bugs, at `14cd608` | 83 of 85 were caught by every test that they named. [The other two](blunted-tests.md) were caught once their tests were mended |
| libFuzzer, 300 s | 401,110 inputs, and no failure |
| Disk calls for a commit to three shards, out of 16, 4,096 or 65,536 | 10 with carry limit 0, and 7 when carried, at every shard count |
| The checkpoint after it | 18 and 21 calls at every shard count. It writes 2, 13 and 41 KB, since the manifest has a reference for each page of 64 shards |
