# CI in half the time

CI took 21 minutes on 32 cores, and the aim was 12, with every check kept. It ran five builds, waited for all of them, and then ran four stages.
The scripts came after the Python tests, on eight workers.

## Where the time goes

This is one run from a fresh clone, on 32 cores that eight others were using, at a load average of 65 to 130. So the times are long, and the CPU is what counts.

| Stage | Seconds | CPU, minutes |
|---|---|---|
| Debug build, with the tests | 385 | 57 |
| Release build, which the scripts and `tenants` use | 405 | 28 |
| Python's and TypeScript's clients | 309, 204 | 11, 8 |
| The previous release | 320 | 9 |
| Lints | Not in that run | About 20 |
| 313 scripts on 27 workers, in alphabetical order | 311 | 17 |
| Rust's tests, one program at a time | 713 | 50 |
| The rig's tests, one at a time | 412 | 5 |
| Python's tests, `tenants`, `promises`, TypeScript's tests | 196, 131, 69, 70 | 2, 3, 1, 3 |

## What changed

- **A stage starts when its own builds end.** Compilers run at a low priority, so that tests which wait by the clock get their cores.
- **The scripts have 27 workers.** Together they last 5,384 s, but use a fifth of a core each. The longest takes 156 s, so it starts first.
  We expected to need quiet cores for those that judge time. None failed at that load, so there are none.
- **Each stage and each script has its own network and mounts.** No node can take the port of another test's node that is down.
- **Rust's tests are three stages.** `cli` took 123 s, and the four largest simulations 310 s.
- **The rig's tests have three workers,** and take 177 s.

## What did not work

- **nextest** gives each test a process, but the tests in `cli` share out ports through a counter, and `large` has no harness. So CI still calls `cargo test --workspace`,
  with a runner that passes over the programs of the other two stages.
- **The previous release with the debug profile's optimization** took 24 minutes of CPU, as much as a release build. With only its hashing optimized it takes 9.
- **`lto = "off"` for the debug build** had used 44 minutes of CPU before its last crate, against 57 in all. That is too little to be worth slower tests.

## Two cores

All stages together use about 215 minutes of CPU, of which 135 are builds and lints. Two cores therefore need about 110 minutes, and that was not run.
A small machine runs three stages at a time, and four scripts. To reach 90 minutes, the release build and both clients would have to go unoptimized,
and the scripts that judge memory and time would then test another program.

## The checker of the promises

| Failure | Cause | Now |
|---|---|---|
| EIO after a remount | Another process's copy of the mount namespace kept the dead file system alive | Each worker has its own namespace |
| `scheduled` | It left the old catalogue running, which a restore refuses | It stops that too |
| `three-cut` on a busy machine | The relay shared the interpreter's lock with the clients, and searched every process's descriptors for each connection | It is a process, and searches only during a cut. `nft` would drop acknowledgements too, so no cut would be one-way |
| `budgets` on a busy machine | The client shed commits, which `bench` counts as errors | The load waits for its answers, and still no error is allowed |
| `unsynced-lone` never reached its aim | Since bug 988 a lone node's checkpoints sync every log | It checks just that |
| `three-catalogue`, once | It killed a partition 3.5 s after its catalogue's recovery. The manual gives a leader 10 s to fill that again | It waits for those, unless a new leader has filled it |

In those 10 s `cluster status --check` passes, though a doubtful election would need an operator.

## Fewer stages at once

A whole run failed because the rig saw a node write 4,096 bytes while it had only empty commits. Two causes were made to repeat, and both were the check's: the node's own log line about a slow request, and a checkpoint that a stalled disk had put off.
Which of them it was that time is not known. The log now goes through a pipe, and the node's status may excuse one of its two rests.

All stages share one disk, so each now asks for cores, and waits for them. That makes a run longer.

A run beside other builds, at a load of over 100, found three more. `cluster grow` asked only the catalogue for an interrupted plan. Two `cluster up` chose the same port, and now claim theirs.
And a test's stand-in nodes had no cluster nonce, so its client took some for strangers in 7 of 400 crowded runs, and then in none of 500.
