# Link-time and profile-guided optimization

Much of a small node's time goes to code that runs once a batch or once a message, and has left the processor's caches by the next. So we tried the compiler.

Three pinned copies on tmpfs at 25,000 commits/s, with 1 ms added to each fsync, in runs of 12 s on a busy machine. Under `customer` the two followers of one run had different builds,
which cancels the machine's noise: equal builds differed by 0.7 µs. The thin build also had frame pointers, which may be a hundredth of its cost.

| µs a commit | Thin LTO | Fat LTO, one codegen unit | And a profile |
|---|---|---|---|
| `customer`, 2 cores: two followers, twice | 38.4, 40.7 | 35.7, 38.0 | |
| | | 36.9, 38.9 | 33.8, 35.4 |
| | 37.0, 37.9 | | 31.8, 32.0 |
| Standard, 1 core, runs in turn: leader; follower | 22.7; 17.8 | 20.9; 16.3 | |
| | 23.3; 16.7 | | 17.6; 15.4 |

**Fat LTO with one codegen unit saves 7%.** Until 0.5.0 it was the release profile. It is now `dist`: see below.

**A profile saves 9% more, and `deploy/guided-build` makes one anew for each build.** The manual's figures are of `dist` without it.
A profile in the repository would give that gain to `cargo build`, but stable Cargo cannot pass the flag for one profile only, nor with a path that is relative to the
workspace. It would also go stale with each change.

## The first command's build

The README's first command compiled for nearly 8 minutes on 32 cores, mostly on one: `server` and `cli` as one unit each, and then the link. The aim was 3 minutes.

These are clean builds of 797f5fd2 on an idle 32-core AMD EPYC, one of each. The fat one began a minute before the others and went on beside them, on one or two cores.
The loads are `customer` at 25,000 commits/s on three copies of two cores, in turn, each measured for 17 s. "Hot" is one codegen unit for `store`, `tree`, `types`, `disk` and `replication`, and 16 for the rest.

| Profile | Build, s | Its CPU, s | Three copies' µs a commit, run by run | Median |
|---|---|---|---|---|
| Fat LTO, one unit | 468 | 1,256 | 155.4, 132.9, 140.0 | 140.0 |
| Thin LTO, 16 units | 154 | 1,588 | 146.8, 149.1, 149.2 | 149.1 |
| **Thin LTO, hot** | 141 | 1,450 | 142.6, 151.1, 148.9 | 148.9 |
| No LTO between crates, hot | 127 | 1,280 | 151.0, 143.6, 147.2 | 147.2 |

The three quick builds cannot be told apart by these runs. Each costs about 6% more than the fat one, whose own runs differ by more than that, but the figure agrees with the 7% above.
We had guessed that the hot crates' single units would win some of it back and lengthen the build. Neither showed.

**`release` is thin LTO with the hot crates.** Doing without LTO would save 14 s more, at no cost that we could measure under this one load. It is the next step if the build passes 3 minutes.
