# 1236. A move to a slow target takes its whole last phase off every age

Status: fixed
Found by: the tester of the core

**Promise.** P120: in a move "an age may lose up to 1% and a second".

**Trigger.** The target's syncs take 300 ms. No load is needed.

**Seen.** 3 of 3 on fd5f8b51, lone partitions: the moved key is 8 s old, and its twin that stayed is 15 s. With a quick target they are 6 and 7. Keys expire late, never early, so this is minor.

**Cause.** `Mover::run` reads the source's ages before `seal()`, which follows the source for any length of time. `Ages::of_copy` then counts on only from the take. By reading, a move that callers outrun (bug 1200) loses all of that wait.

**Fix.** The ages are read just before the take. An age still loses the time of that one commit.

**What failed.** At first the take did not pass the `seq`s in those ages, so a later commit at the target could seem old, and expire early. That was found by reading, before it landed.

**Test.** `interrupted::a_slow_target_takes_little_off_an_age` and `interrupted::a_commit_after_the_take_gets_no_age_from_the_source`.

**Cost.** Two calls to the source move into the pause.
