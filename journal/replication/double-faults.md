# Which two faults heal with no person

## The problem

Of fourteen double faults, ten needed an operator under 0.5.0, though eight left two running nodes on sound disks. In the worst, a follower paused for 8 s and the other died. Nothing had restarted, the leader had every commit, and only a forced recovery helped.

Plain Raft heals those eight because it believes a disk. We [do not](untrusted-start.md), so each needs its own argument.

| Faults | Now | Why |
|---|---|---|
| A is paused or down for 8 s, either other node dies, and A returns | Heals | A relief |
| The same, but the other follower's disk hangs | Heals after 10 s | A relief |
| The catalogue is down, a member returns after 8 s, and then the leader dies | Heals | It stayed listed, so it had its vote back |
| All restart, and one machine's data and catalogue disks are empty | Heals | The catalogue is its own witness |
| A follower's flushes fail, and then the leader dies | Ten minutes after the first, it is one fault | A spare |
| All restart, and a node or a zone stays down | One command, and no loss | Both disks may be old, and only a person knows |
| One node dies, and another restarts within 5 s | The same | The dead one and the restarted one are a quorum. They may have committed, and only a disk that may be old says no |
| The catalogue and one member are down for 70 s | Stops | [Below](#the-lease) |

## Reliefs

After a demotion there are two voters, X and Y, and nothing commits without either. So an X that has not restarted holds all that is saved. It can go on with the learner A. But if X's disk later goes back to before that, X and Y elect as if nothing had happened, and A's commits are lost.
So whatever lets X go on without Y must also stop Y from going on with a restarted X.

| Option | Verdict |
|---|---|
| Never demote | Not chosen. Then no node can restart while another is dead, which is far more common |
| Only the leader may do it | Not built. Its restart would still need A, and its own death would not heal |
| Y vouches if X was away for less time than a relief takes | Not built. It rests on clocks |
| A forced recovery with no wait | Not built. It starts an epoch, which ends every client |
| **X lists A in the catalogue first, and a restarted voter counts only through a doubtful election** | Chosen. That election already asks each listed node |

The cost is that a restart of one of two voters needs the catalogue. So a leader withdraws the right when the catalogue stops answering, through a middle step, as with a joint membership.

### What the model found

- **A relieved voter must not get the relief's entry first.** It then has the best log and may not lead, and if X's disk is lost, nobody can win. The first run found that among 48,662 states, in 16 steps. Learners now get nothing until a leader's first entry is committed.
- The other eight rules were designed before it ran, and it fails without each. The least obvious is that the election must pass A's *term*: A may have voted for the relief and not yet have its entry, which would later outrank what X and Y commit.

### What the simulation found

- **The very fault that it was for did not heal.** The paused follower woke just after the other died, and the leader began its promotion before it had missed that one. A joint membership needs both old voters. So they must now write an entry first.
- A learner whose flushes fail was chosen, and so was one that needed a whole image, in place of a voter that had half of one.

One gap is assumed away. If X takes Y back before A has caught up, Y passes through the log in which it is relieved. Should a message end just there, and X's disk be lost just then, a recovery must be forced.

| Voters at first | Campaigns, restarts, changes | States | Result |
|---|---|---|---|
| Two | 2, 2, 0 | 1,317,069 | Holds |
| Two | 3, 1, 0 | 10,558,790 | Holds |
| Two | 1, 1, 1 | 583,545 | Holds |
| Three | 1, 1, 1 | 10,626,287 | Holds |

On real processes the paused follower's case had its first commit 2.7 s after the death, in one run. Nearly all of that is the wait for a voter that may only be restarting.

## A quorum that an operator confirms

`force-recover` could already go on from two nodes, but it took one partition at a time, waited 77 s, and started an epoch. If neither disk is old, none of that is needed: the election is plain Raft's.
The word is tied to the starts that were running when it was given, since one that starts later may be on any disk.

The model broke it twice, both times by being looser than the code: its leader kept an earlier start's acknowledgements, and its candidate went on after echoing its own term's leader. No earlier rule had needed either fact. It then held for 735,496 states with two campaigns and two restarts, and 1,276,201 with repairs and a change.

## The catalogue as its own witness

The plan was that an old node must always erase its seat or be named as off, which would end unattended replacements. Less will do. An election among stale logs with a blank vote needs *two* former members: one with its old log, and one emptied. So one may be unaccounted for.
And only the removal need wait for the word, not the new node's vote. So spares replace any number of dead nodes, and from the second on `status` asks for one command.

The model checks this from seven chosen histories of up to two replacements, not from every one.

A catalogue that was recovered, or had a node replaced before level 5, has old disks about that made no such promise. It waits for `cluster confirm`, as before.

## The lease

No safe rule was found for a member and the catalogue that go together, and we think that there is none. To the two that are left, that looks just like being cut off from both. On the far side an operator may then force a recovery with no `--off`, and it is safe only because these two stop.
To go on, they would have to know that the member cannot be recovered from. They could, if it had left first and the catalogue had recorded that. That order is not built: it would take `force-recover` without `--off` away from any node that has lost its vote.
