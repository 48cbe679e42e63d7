# 139. A leader whose large packets were dropped kept leading

Status: fixed
Found by: the tester who tried public bug reports

**How it showed.** With a wrong MTU on the leader's machine, no commit was saved, and `cluster status --check` passed.

**Cause.** Only heartbeats were watched, and those are small.

**Fix.** Followers say whether bytes of a large message are arriving. If nothing reaches one for 2.5 s, the leader dials it again, and with no quorum
it reports a stall. After 5 s, if the others can go on without it, it names an heir, stands down and stays out of elections for 3 s. Each wait
doubles.

**Test.** `progress::a_leader_whose_entries_reach_nobody_says_so_and_gives_way` and `probes_that_pass_do_not_hide_that_entries_do_not`: without the
fix it led for ever. Two more stories show that a slow link keeps its leader, and that elections grow rare if no node can send. The reproduction
holds.

**What failed.** Nothing was tried before this.

**Cost.** Echoes carry a trailer, which 0.2.0 ignores. A link that takes over 5 s for one frame of 256 KiB costs an election or a few, until the wait
has grown.
