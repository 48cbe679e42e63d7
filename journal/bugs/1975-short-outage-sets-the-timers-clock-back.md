# 1975. A short outage sets the partition's clock back, so every timer is late by that much

Status: fixed
Found by: the tester of the core

**Trigger.** A partition has no majority for N seconds while a commit is under way. Any of these does: the nodes cannot reach each other (`blip`); both followers are paused; one node is down and the other follower is paused.

**How it showed.** With N = 3, linearizable reads show a key for 3.0 s after its deadline, which came 3 s after the partition was well again. The loss is for good and hits every pending timer of the partition, so outages add up. Paused followers: 6 of 7 rounds. One down and one paused: 5 of 5. Network blips of 1 and 3 s: 6 of 13. One paused follower and a killed leader, with no commit: 1 of 5. The control has the same outage with no commit in it, and is on time. 0.6.0 has it too.

**Cause.** By reading. A batch or a leader's `Time` that has waited in a socket is taken as the present: `Clock::follow` and `go_by`, in `crates/store/src/clock.rs`, set the follower's clock back to it. If that follower is then elected, `begin` forgets `delay` and `lag`, and its first batch sets all copies back. The old leader's right reading helps only if it answers the bid first, with the same log (`replica/mail.rs`, `Body::Vote`).

**Fix.** The old leader's word was meant to make up for that, but it never gave it. A copy knew no line for its own unsaved batches, and forgot it as it stood down, so it could not say which log its reading was for. It now keeps the line, and its word counts for any shorter log of that line too. The tester's proposal, that a follower keep the greater reading, was turned down: a leader whose machine was frozen has truly lost time, and its later timers would then run out early. [1992](1992-outage-whose-leader-dies-sets-the-clock-back.md) is the rest.

**Test.** `a_copy_whose_last_batch_came_late_takes_the_time_of_the_leader_that_could_not_save_it`. The script held 8 rounds of 8, and 16 of 16 with `blip`.

**Cost.** None.
