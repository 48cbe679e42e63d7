# Swapping a voter

**The problem.** A replacement demoted the old node and then promoted the new. In between, two voters were both needed. So it waited for ever beside a slow voter (bug 361), and each attempt not to wait risked a forced recovery (378, 428).

| Option | Result |
|---|---|
| Count a slow voter as good, or demote it first | Built and undone: the partition rests on one doubtful node |
| Hold commits back until it has caught up | Not built. The same, for three of its writes |
| One joint step from three voters to three | Loses a commit, as below. The model finds that |
| **That step, and the same again with a seal** | Chosen |

## Why one step is not enough

L and S stay, and N replaces O. With three voters a candidate wins by its first vote. With four it must keep one while it waits for another, and that voter can forget.
O bids, and N votes for it and comes back with an older disk. The swap ends, so L and S vouch for N without asking O. S and N commit more. L's vote and N's old one then elect O without those commits.

To ask O too would let a dead O stop every restart. So once the joint step is committed, the leader repeats it with a *seal*, and ends the swap only when that is committed.
Then L and S both have the seal, and refuse a log without it, or O has it. A node that has its own seal never bids.

O must then not hold an election up with a longer log. It asks only for the last entry that was committed before the seal. Whatever it helped to commit later, N has too.

## A wrong guess

"O can ask for the joint step itself, as a demoted node does." That entry may be of an earlier term than the one that committed it. A log that lacks it can then outrank it, and its holder still counts O as one of three.
A demotion is safe from this, since both that stay must have it. This was found by reasoning.

## The checks

The model holds with four nodes from a swap's first entry, for one campaign and one restart, and fails if O goes on bidding. Every storm that replaces a live node now swaps.
