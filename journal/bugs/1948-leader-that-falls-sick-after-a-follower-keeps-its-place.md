# 1948. After a follower's slow spell, a light partition's sick leader kept its place

Status: fixed
Found by: the tester of the network path, before any release had it

**How it showed.** At 20 commits a second, a follower was starved for 40 s. The leader then paused for 60 ms in every 200, and had not handed over after 45 s. It used to take 4.

**Cause.** The follower's waits ran up a debt of examinations, whose bar had no limit and took minutes to fall.

**Fix.** One slow follower runs up no debt, a debt ends soon after its noise, and the bar has a limit. [The decision](../replication/light-partitions.md#a-wrong-guess-the-bar-needs-no-limit) has each step.

**Test.** `a_slow_spell_that_is_over_does_not_shield_a_sick_leader`, and `stuck/leader-that-falls-sick-after-a-follower-keeps-its-place`.

**Cost.** After a spell of both followers, such a leader takes 7 s in the simulation, where it took 3.3 with no debt.
