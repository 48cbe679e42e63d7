# A paused node gives its lease up

**The problem.** `--off` lets a recovery skip the wait for leases. An operator says it truly of a suspended machine, which then wakes with up to 70 s of lease left ([1712](../bugs/1712-woken-survivor-saves-a-commit-that-is-lost.md)).
A node that is only cut off cannot know that it was called off. One that was paused can see the gap in its own clock.

**What was chosen.** After a gap of over a second, a node drops its lease, and counts no renewal that it asked for before. That is every node, and not only a sole survivor, since two voters may sleep on one host.

**Leases that peers pass on.** One may be waiting in a socket, or come from a peer that has yet to see its own pause.

| Option | Verdict |
|---|---|
| Ignore them for a while | It rests on how long a message can take |
| Ignore a peer until it has answered a new challenge | Elections use that challenge too, and messages on other connections can pass the answer |
| Say in each which reading it was counted from | A new field, which 0.6.0 does not send |
| **Report a clock that leaps by more than a lease at each pause** | Peers count from whatever reading they got, so every earlier lease comes back as a time that has passed. No message changes |

**The wrong first try.** A leader with no lease stood down at once. `stalls_of_the_whole_machine_cause_no_election` then failed, with one election for a stall of all three nodes.
It now keeps its office for a second, and meanwhile lets its store save nothing and answers no read. The next round of heartbeats, a peer that ran, or the catalogue gives it a lease.

**Why a second.** A leader that no quorum answers for that long stands down anyway. A command takes longer to find a suspended machine silent, since it waits 5 s for it.
