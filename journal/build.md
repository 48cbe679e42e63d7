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

**Fat LTO with one codegen unit is the release profile.** It saves 7%, and nobody has to ask for it. Its last step runs on one core for some minutes. CI only checks
that a release builds, so it keeps to thin LTO. We did not time the two settings apart.

**A profile saves 9% more, and `deploy/guided-build` makes one anew for each build.** The manual's figures are of the plain build.
A profile in the repository would give that gain to `cargo build`, but stable Cargo cannot pass the flag for one profile only, nor with a path that is relative to the
workspace. It would also go stale with each change.
