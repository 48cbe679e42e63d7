# 1850. A node judges the wrong cores if some CPUs are offline

Status: fixed
Found by: a tester of 0.6.0

**Trigger.** A CPU with a lower number than the node's is offline. Linux then leaves its line out of `/proc/stat`. The script shows the node such a file, and takes no real CPU offline. Busy programs then come to the node's two cores.

**How it showed.** 3 of 3. Its threads stay confined to one core each, in 10 of 10 looks. With no line missing they are let go, 2 of 2. The cost in latency was not measured.

**Cause.** `procfs` gives `cpu_time` in the order of the lines, and drops their names. `Spell::between` in `crates/server/src/placement.rs` indexes it by a CPU's number.

**Fix.** `placement/machine.rs` reads the number in each `cpuN` line, and gives the times by it. `Totals::read` in `cluster/core_watch.rs`, which decides whether a leader is starved, had the same mistake and now uses the same code. It costs nothing.

**Test.** `a_core_is_found_by_its_number_though_others_are_offline`, and the script `promise/node-judges-the-wrong-cores-if-some-are-offline`, which needs four quiet cores.
The machine was too busy for placement to start, so the script was run with the node's own cores mocked in `/proc/stat` too. It showed the fault before the change, and held after.
