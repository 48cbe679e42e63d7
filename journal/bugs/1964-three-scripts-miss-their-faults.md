# 1964. Three scripts of open bugs can miss their faults

Status: fixed
Found by: CI

**How it showed.** The scripts of 1776, 1824 and 1826 held in one run, where they are expected to fail. None of those bugs is fixed.

**Cause.** By reading:
- 1776's follower was only just behind enough to count as unhealthy, and not at all before the writes began. It held in 1 run of 3.
- 1824's peak depends on how many reads are at the disk together. It was 302 to 427 MiB in other runs, against a bound of 256.
- 1826 needs snapshots that outlast their turns of 2 s. On a quiet machine the gateway now took about 200 MiB, where it had taken 380. Why was not traced.

**Fix.** 1776's follower is slower, and the writes begin first. 1824 has up to eight rounds. 1826 has ten times the messages, and goes on until every feed has had its turn.

**Test.** Those scripts. Their limits are unchanged.

**Cost.** None.
