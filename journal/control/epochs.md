# Two histories under one `seq`

## The problem

A forced recovery drops the commits that only lost nodes held, and gives their `seq`s to new ones. A client that had seen
`seq` 10 got an error only while the store was below 10. After that it read the new history as if it were the old, and so
did a feed's cursor. A restore already avoided this with a new epoch, but it works on one closed directory. Here the
change has to reach running replicas, late ones, empty ones, and the observers of each.

## Where the epoch lives

| Option | Verdict |
|---|---|
| Close the survivor, start an epoch as a restore does, and have the others fetch an image | It drops history, restarts the node in the middle of the request, and needs images across epochs anyway. Not built |
| Derive it from the term's high bits, since a recovery skips terms | No new bytes anywhere, and my first choice. **Unsound:** lost nodes that were running after all take up the survivor's term from one message, elect one of their own, and are then in the new epoch with the old history |
| Put it in the recovery's log entry | Chosen. Exactly the logs that hold the entry have the epoch, and replay, checkpoints and images carry it for free |

That labels each history. It does not keep them apart when the lost nodes are running after all.

| Option | Verdict |
|---|---|
| Each message names its sender's epoch, and a node that has heard of a later one neither leads nor obeys an earlier (`6003efd`) | It passed five scripted stories, and I judged what was left, two leaders of one term, too remote to matter. Then a test that forces at random found two such leaders in dozens of its first 1,000 runs, and two roots for one `seq` of one epoch. A restart forgets the epoch that was heard, and keeps the term |
| Cut the terms into eras. A recovery moves to a random later era, and only a log with its entry may lead there | Chosen. The term is already on disk and in every message, so nothing is added to either. Two recoveries from one log draw the same era once in 2²⁴ |

The price is that a recovery which is interrupted must be run again, even if the missing nodes come back.

Observers follow record headers and skip the rest, and the recovery's entry changes no root, so they would not see it until
the next checkpoint. The node says its epoch in a fourth lock on the watermark. Reading that at each poll took an idle poll
from five calls to six, which a test refused. Now a new epoch also counts as a new run, and only a new run is asked.

## Found on the way

- Two recoveries from one log, as after a second disaster, led the same term with different logs.
- A node with lost commits was protected only while the leader's history reached back to it. After that it was sent an image.
- A read that waits for a slow caller is made again later, with no new look at its header. Its handle is now tied to its epoch.

## A recreated partition

The store's id and epoch protect a client only after its first answer. One that had read the new map, and found the new nodes
slow, fell back to a seed address and adopted the old partition. The map and every node now state a generation, and the client
sends the highest that it has seen. A lease would fence the old nodes even from clients that know nothing, but then commits
would stop whenever its grantor is down, so I did not build one.

Three more holes were of the same kind. A partition recreated from a plain copy of a directory kept its epoch. An old node
could give its old seat to a wiped machine of the new partition. And two commands with different maps could pick one
generation; it now comes from the clock, which needs to be right only for the later of the two to win.

## Left as it is

- A cursor that is a bare `seq` names no epoch.
- A backup of a node that a recovery left behind is labelled with the old epoch, but it does become the place's newest.
- Random storms force no recoveries, since their checker requires that nothing saved is lost. The test that forces at
  random checks only that an epoch and a `seq` name one root, and that a term has one leader.
