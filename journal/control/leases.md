# Leases

## The problem

A forced recovery took silence for death. Two nodes that were only cut off confirmed about 37 commits after it, and all were lost ([911](../bugs/911-cut-off-nodes-save-after-a-forced-recovery.md)).
To those two, that looks the same as a dead third node beside a dead catalogue. So either such a partition stops, or the operator answers for it.

## Options

| Option | Verdict |
|---|---|
| A lease from the catalogue alone | Not built. Every commit would depend on the catalogue |
| Take a refused connection as proof that a node is off | Not built. A firewall refuses too |
| A field in the catalogue that fences a term | Not needed. The recovery's own list already outranks the old ones |
| Send an heir the time that is left | Unsound. A paused follower would count from when it read the message |
| **A lease from all members or from the catalogue, passed on as a time on the receiver's clock** | Chosen |

The wait is a flag in the membership, so it outlasts a restart or an election, and then begins again. The lease travels after the end of a message, where 0.4.0
does not read, so a partition can still be upgraded one node at a time. It is enforced once a leader has heard every member speak of it.

`--off`, and a `confirm` of a doubtful election, each give one lease. A word with no end would leave that partition open to the next recovery.

## Cost

- A recovery without `--off` takes 77 s longer.
- A partition stops 60 to 70 s after a member and the catalogue are both away. If all its running nodes restart meanwhile, it stops at once, since no disk can say how much time has passed.
- Hellos, heartbeats and echoes are about 15 bytes longer, and other messages one.

## What is left

Both were found by reasoning.

- A recreation has no member to end a lease, so it rests on `--off`.
- A survivor believes that the others keep leases once its own log says so. For one round trip in a partition's life, theirs may not.
