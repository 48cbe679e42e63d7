# Losses that no fix can prevent

Each argument has the same form. Two runs look the same to every party that acts. A promise requires service in the first, so the same
service is given in the second, where it is wrong. The blank end of a lone node's log is argued in `bugs/012`.

## Old nodes that are cut off from a forced recovery or a recreation

A partition has nodes A, B and C, and a client that reaches only A and B. In the first run C is down. In the second, C is cut off and an operator
forces it to recover, or recreates the partition elsewhere. A, B and the client get the same messages in both. In the first they must save commits, since
a partition survives one lost node. So they save in the second too, into an epoch that has been given up.

| Challenge | Why it fails |
|---|---|
| Have the command fence the old nodes first | It is for nodes that do not answer. If they answer, it refuses |
| Have the command wait out a lease | A and B are a majority, and renew any lease between themselves |
| Have leaders hold a lease in another partition, or in the backup place | Commits must go on while the map's holders or the place are out of reach |

What can be done is done where a message does get through: an old node stops when it hears of the new epoch, and a client that has seen the new one takes no answer from the old.

## A lone node's disk from before its growth

A copy is taken of a lone node's disk. In the first run the node never grows, and is started from the copy. In the second it grows to three, and is
then started from the copy while its peers cannot reach it. The disk has the same bytes in both, and no message comes. A lone node must serve in the
first, so it serves in the second, until a peer reaches it.

| Challenge | Why it fails |
|---|---|
| Have growth mark the disk | The copy was taken earlier |
| Have growth change the store's id | The copy keeps the old id, and a new client knows neither |
| Have every lone node listen for peers before it serves | A peer may be cut off for longer than any wait |

## Two of three disks at once

A commit is saved once A and B have it, while C is down. Then A's and B's disks go back to copies from before it, and all three start. That is the state
of a run in which the commit was never sent and all three lost power, after which the partition must elect a leader and serve. Only a party that remembers the
commit can tell the two apart.

| Challenge | Why it fails |
|---|---|
| Save a commit only when all three have it | One node that is down would stop all commits, and three old disks would lose it still |
| Ask the clients | One that saw the commit does refuse the partition. A new client has nothing to compare |
| Ask the backups | A commit is saved before it is in any backup |
