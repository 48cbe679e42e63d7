# The cluster's control, from a seed

**The real program runs unchanged, as real processes, and a simulator answers its system calls.** `testing/world` is that simulator, and `testing/control-sim` has the storms.

## The problem

The engine was simulated, and had one in nine of the last 361 bugs. The 13,500 lines that create, restore, recover and move ran in no simulation. They were checked by 846 scripts, each written after its bug.

Reading them showed that few of those bugs lie in one decision. Most lie between two: a command and a node's directory, the map and the schedule of backups, a courier and a restore.

## The options

| Option | Real code under a seed | Verdict |
|---|---|---|
| A crate of decisions, driven by a model of the nodes | The commands and the map's ranks, about 6,000 lines | Not built. The model would be a second server, and the bugs are in the glue that it replaces |
| Traits for the network, clocks, threads and files, through server, client and backups | Nearly all, in the end | Not built. Backups use rayon, `object_store` and a runtime for each place, and the server has six kinds of thread. It touches the commit path, and cannot run the last release |
| `turmoil` or `madsim` | The async half | Not built, for the same threads and files |
| A preloaded library | All but rustix's raw calls and the vDSO | Those are the clock, so it would leak real time |
| **seccomp's notifications** | **All of it, with the last release's own binary and the real client** | Chosen. About 1,300 lines, and no change to the product |

The decisions moved into `crates/control` all the same, so that they can be read and tested apart. The storms do not depend on that, so a new feature is under a seed as soon as an episode uses it.

## How it works

A filter hands the world each call that waits, tells the time, draws a number or uses the network. The world lets one thread of all processes run at a time, and moves the clock only when all wait.

- Sockets, `epoll` and `eventfd` exist only in the world. Their descriptors begin at 2^24, so the filter lets calls on real files pass at no cost.
- Files are on a tmpfs. A sync is a wait of random length, and a place to crash.
- The vDSO's `clock_gettime` is overwritten in each process, to read a table that the world keeps.
- A new thread runs beside its parent only until `set_robust_list`, which glibc calls first.
- Process ids, paths, addresses and boot ids are the same in each run. Files have no time of birth, and the clock starts in 2020, so no real time is ever in a guest's past.
- Each call of a command opens a connection. So "pause before the Nth `connect`" interrupts it at any step, with no hook in the product.

`--twice` compares a hash of every call's time, thread and kind. It was equal from the first run.

## What it costs

A storm simulates 30 to 400 s, and takes 5 to 50 s of one core: about ten simulated seconds a second, on a machine whose load was 50 to 600.
A call costs 15 to 45 µs. Under a third of that is the world's, and the rest is the guests' own work, mostly HTTP/2. Pinning a world to a core gained nothing. Beside other work it queues for its core at each call, and a shorter slice did not help, so the storms in CI raise their priority.

So this is a simulation for hundreds of seeds, where the store's runs millions. Its storms must aim at something, and that is what the episodes are for.

## What it cannot do

- **No power loss, disk error or full disk.** The store's and the replicas' simulations have those.
- **No race between two instructions.** A thread gives way only in a call.
- **No TLS, names, S3, io_uring or helper process.** Only the last two need more of the world.
- **A seed belongs to one binary.** Any change of the code, or of how much it logs, gives it another course. So a find becomes a test that forces its order, and not a recorded seed.
- It needs Linux 5.19 on x86-64, glibc, and the right to make namespaces.

## What it found

| Bug | Showed as |
|---|---|
| [1430](../bugs/1430-unwitnessed-partition-claims-the-backups.md) | A cluster that an interrupted `init` founded anew never backed partition 0 up |
| [1431](../bugs/1431-one-copy-leaves-a-partition-waiting-for-no-catalogue.md) | With no catalogue, a later `--one-copy` kept a partition at one copy for good |

These failures were the storms' own wrong guesses.

- **A lone node needs no `confirm` beside a catalogue.** It does if it restarts before a new catalogue has its list.
- **A recovery keeps every commit up to the `seq` that it names.** The survivor's last entries may be ones that the others had replaced, so the judge goes by what it knew to be saved.
- **The old cluster stops once it is restored elsewhere.** Nothing tells it, so it serves whoever still has its addresses.
- **A refusal is final.** A survivor can refuse the retry of a commit that only the lost nodes saved, and a second recovery from those then brings it back.
- **Only a recovery reconciles a range.** A lone node's restart can, and the cancelled move then says "after a recovery".

## Planted bugs

**It finds 21 of 30, where the goal was 25. Before the storms were extended with those 30 in view, it found 2.**

**The draw.** Of the 388 fixed bugs from 901 on, 170 have a commit that changes the commands, `server/src/cluster`, `server/src/pool`, the schedule or the backups' ownership, and that names the bug or is one of at most three whose entries it changes.
Their sorted numbers were shuffled with Python's `random.Random(60)`. The first 36 gave these 30. Passed over were 1027, 984, 966 and 1220, which are about expiry, checkpoints and feeds, 1171, whose fix was a page of the manual, and 1231, whose code is gone.

**The method.** [One patch](../patches/control-plants.patch) has them all, each behind `PLANT=NUMBER`, and each prints when it is reached. A bug counts as found if a seed fails with it alone, and passes with none.

**Blind.** The first storms were written before the draw was read. With all 30 planted, 24 seeds found 905 and 1129. One more failed on a side effect of 951's plant, and does not count. More seeds might have found a few more, but most of the 30 need a step or a check that those storms lacked.

**With the draw in view.** Nine episodes and the audits were then added, each from a promise of the manual. Each search was given the episode and the shape of cluster that suit its bug. So the count shows what the simulator can reach. It does not say how many new bugs a night of seeds would find, and a second draw would measure that.

| Bug | Episode | Seeds | What failed |
|---|---|---|---|
| 905 | `recreate` | 1 | A kept commit's letter never came |
| 913 | `drill` | 3 | A dump gave another cluster's group |
| 914 | `init` | 7 | A saved commit was gone |
| 943 | `erase` | 1 | Letters refilled the erased group |
| 944 | `upgrade` | 1 | `erase` succeeded beside a copy that was down |
| 951 | `erase` | 2 | A table had the group's name after a purge |
| 956 | `large-values` | 2, after 20 with too few shards or fixed lanes | The move never succeeded |
| 1008 | `force-recover` | 5 | A commit was saved with one copy |
| 1015 | `linger` | 1 | The copy was dropped early |
| 1044 | `force-recover` | 10, once 1431 was fixed | Commits stayed refused |
| 1053 | `add-partition` | 135 | The partition was never witnessed |
| 1062 | `damage-target` | 1 | The last sound copy was dropped |
| 1067 | `retire` | 2, after 12 with a weaker audit | A restore fell back past a lost backup |
| 1070 | `cut-moves` | 3, after 14 of `moves` | A healthy group was revived |
| 1076 | `linger` | 2 | A retirement was taken for a recovery |
| 1093 | `recreate` | 5, after 50 in which the audit came too late or was refused | Dumps lacked a letter |
| 1129 | `recreate` | 4 | The backups forked |
| 1165 | `retire-beside-moves` | 2, after 5 with a stale status | The retirement rested |
| 1222 | `erase` | 3 | Dumps brought the erased group back |
| 1263 | `recreate-twice` | 1 | A saved commit was gone |
| 1292 | `undo` | 7 | An appended key went down |

| Missed | Why |
|---|---|
| 1049 | 36 seeds passed. It needs a letter that only a cut-off leader has, and a later one to the same receiver |
| 1078 | Reached in 5 seeds of 56, which passed. The old machine must also have a letter waiting |
| 1064 | Never reached in 16 seeds. By reading, the fix of 1292 now lifts a winner's tenure above any undone one |
| 1226 | Reached in one seed of 12, which passed. Compactions are in the log now, which may hide it |
| 1193, 1194 | Not searched for. They need a lone node on an old disk to go unnoticed, and at level 5 the catalogue stops it. An episode that stays at level 4 would try them |
| 1249 | Not searched for. It takes 16 idle minutes, and no episode waits so long |
| 1082 | Not searched for. No episode fills a damaged shard's memory |
| 1101 | It needs btrfs, and a world has only tmpfs |

## The move

`crates/control` has the map's ranks, generations, what a leader publishes, the catalogue's choice of lists, claims, the backups' claims, and every step of the commands. The commands reach the world through the trait `Desk`, and Clippy refuses a clock or a thread there.
A command used to take the digits in a node's message for its progress, and a move's source compared a disk's fault with a sentence. Both are fields now, and only `level4` still reads what 0.5.0 says.

Still in the server are the loops of `pool`, whose rules are in `groups`, the schedule's timing of its lease, and founding and seats, which read a directory. `archive` reads the backups through `shardroot-backup`.
A cancelled move's reason is still a sentence in its record, which two places compare with a constant.

## Not done

The review proposes that the catalogue alone writes the map. The storms are a few hundred seeds old, which is too few to rest that on. No episode yet loses a new node's disk during a command, abandons a growth, stays at level 4, or goes back to the last release.

