# 1671. A stale read shows a key after its timer has run out

Status: fixed
Found by: a tester of timers and standby regions

**How it shows.** Over a link of 300 kB/s, a standby answered a read with `max_stale` with a value 1.0 s after its deadline, while the leader had deleted it. That was so in 2 runs of 2, and the control was right.

**Cause.** A copy sets its clock by each batch that reaches it, and makes up at most 0.5 s of that batch's delay. So the clock of a copy that lags is behind too, and it does not know that the timer is due.

**Only the manual was changed.** The design promised 100 ms for linearizable reads alone, and so does `timers.rs`. The manual said it of every read, which was never true. It now leaves out stale reads. It also leaves out the listings `groups` and `lanes`: the same tester saw a group listed 300 ms after its last key's deadline.

**Not built.** A stale read could add its copy's staleness to the clock that `Agenda::bar` goes by. It would then wait where it now answers.
