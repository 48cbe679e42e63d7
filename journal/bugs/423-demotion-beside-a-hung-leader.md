# 423. A voter was demoted beside a leader whose disk had hung

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** The leader's disk hung while a follower was down for over 5 s. When that came back, two sound nodes ran, and nothing was committed
for as long as the hang lasted. In the simulation, a replacement on an idle partition did the same beside a hung follower.

**Cause.** That of 382. Its fix asked for a fresh write only of the follower, and only if the demoted node was away.

**Fix.** Before any demotion, each voter that stays must have written an entry lately, the leader too. That is within two heartbeats if the demoted node is
away, and otherwise since the demotion fell due.

**Test.** `progress::nor_beside_a_leader_that_has_yet_to_write_an_entry` and `nor_is_one_that_is_being_replaced`. Without the fix, the demotion began before
the leader's write in the one, and the replacement stopped in the other. The reproduction holds, with a put waiting and idle.

**What failed.** A replacement at first asked for a write within 3 s (443). The simulation cannot hang a sync while its store goes on proposing, so the first test has a slow leader, and checks the order.

**Cost.** One more entry before a replacement's demotion on a quiet partition. A disk that hangs between that write and the demotion still stops commits,
as one that hangs just after it does (see 382).
