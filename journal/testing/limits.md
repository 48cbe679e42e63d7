# What no fix can prevent

Most of the arguments have one form. Two runs look the same to every party that acts. A promise requires service in the first, so the same
service is given in the second, where it is wrong. The blank end of a lone node's log is argued in `bugs/012`.
The second reader is a model that wrote none of them. It built and ran none of the ways out that it names.

## Old nodes that are named as off

With a catalogue, a forced recovery or a recreation waits out the old nodes' [leases](../control/leases.md). Without one it is refused, until an operator names them as off. What follows holds only if that word is false, or they are started again.

A partition has nodes A, B and C, and a client that reaches only A and B. In the first run C is down. In the second, C is cut off and forced to recover. A, B and the client get the same messages in both.
In the first they must save commits, since a partition survives one lost node. So they save in the second too. The same holds for the paused survivor of an earlier recovery, until it hears a peer.

The catalogue is such a partition, with no other to lease from. So one that is recreated while it runs answers the nodes that reach only it. One that is recovered takes a first list only from a leader that a quorum has confirmed since (`bugs/1009`).

| Challenge | Why it fails |
|---|---|
| Have the command fence the old nodes first | It is for nodes that do not answer. If they answer, it refuses |
| Have the command wait out a lease | A and B are a majority, and renew any lease between themselves |
| Have a lease need every member | One dead node would stop the partition for good |

An old node stops when it hears of the new epoch, and a client that has seen the new one takes no answer from the old.

A second reader accepts this.

## What a sole survivor still writes

Until a second node votes, it saves no caller's commit or letter, and no rule that it alone would have. It does save a reconcile's verdicts, expiries, the notes of its outboxes, and the catalogue's records. All are made again after a loss, but for the catalogue's spares.
Those cannot wait, since a spare is how its second copy comes.

A second reader found a way out for the settings: no second copy needs a change of `--linger` or of the balance, so those are refused (`bugs/1239`). It accepts the rest.

## Two logs that have both grown

An old disk and two emptied former members are confirmed by mistake, and save commits. Their log and the true members' are then of one epoch, each has three voters, and each has saved what the other lacks.
Nothing in either records which was confirmed. To choose could drop the true commits, so members that need that disk's vote wait, until an operator empties it or forces a recovery.

A second reader accepts this. A record of the confirmation would help the operator to choose, but either choice drops saved commits, so the wait must stay.

## Snapshots of several directories

A program reads the target's directory, a group then moves, and it reads the source's. The target's snapshot is that of a run with no move. The source's is that of a run in which the target is read second. Each must be given in that run,
so both are given here, and neither has the group. No wait helps, since the move can begin after it. Only the program sees both, and their `positions` show it the gap.

A second reader found a way out. `Observed` could refuse a directory that groups have left until it is told when the first snapshot was taken, as `dump` does (`bugs/1131`).

## A lone node's disk from before its growth

A copy is taken of a lone node's disk. In the first run the node never grows, and is started from the copy. In the second it grows to three, and is
then started from the copy while its peers cannot reach it. The disk has the same bytes in both, and no message comes. A lone node must serve in the
first, so it serves in the second, until a peer reaches it. This needs a cluster with no catalogue, and the very inodes: a volume that is rolled back in place, or hard links that are moved back.

| Challenge | Why it fails |
|---|---|
| Have growth mark the disk | The copy was taken earlier |
| Have growth change the store's id | The copy keeps the old id, and a new client knows neither |
| Have every lone node listen for peers before it serves | A peer may be cut off for longer than any wait |

A second reader accepts this, as long as a lone node may restart unattended, and may grow after it has run with no catalogue. Refusing either would end it.

## The repeat of a commit that changed nothing, with no `born`

It may write nothing, so after a crash the node has the same bytes as if it had never come, and its repeat is the same request as a first attempt. `bugs/137` has the challenges.
So its first answer is *unknown*, which the repeat cannot contradict ([the design](../clients/proof-of-no-effect.md)). The same holds of each later answer until something is written, so a repeat [gets a record](../clients/bare-identities.md#ending-the-retries).

A second reader accepts that a lasting verdict needs a write. But a refusal avoids it for conditions: *invalid* for lack of `born` depends on no state, so no repeat contradicts it. The write is a choice, made so that earlier clients work (`bugs/1152`).

## A perfect clone that backs up first

A store is stopped, and its disk is copied to one that has the same name. In one run the original is mounted again, and in the other the copy. Then one commit and one backup
are made. Every byte and name that the backup can read is the same in both. To doubt the second is to doubt the first, so every lone store would need `--take-over` after every reboot, and an operator would give it
from a boot script, which the clone has too. So only a store with no name at all is doubted (`bugs/1086`). The original's next backup shows the fork.

A second reader accepts this.

## A first backup beneath a volume that nothing names

A folder is given to a first backup. In one run it is meant to be on this disk. In the other a volume should be mounted there, which no table in sight lists, and which no backup has used. Nothing that can be read differs.
Waiting brings no more, and a refusal would refuse every first backup. A marker made by a step of its own would land beneath the volume in the same way (`bugs/701`).

A second reader found a way out of the usual case. A first backup to the root file system [is refused](../backups/first-backups.md) until the operator says that it belongs there. The proof holds for a volume beneath another.

## Two of three disks at once

A commit is saved once A and B have it, while C is down. Then A's and B's disks go back to copies from before it, and all three start. That is the state
of a run in which the commit was never sent and all three lost power, after which the partition must elect a leader and serve. Only a party that remembers the
commit can tell the two apart.

| Challenge | Why it fails |
|---|---|
| Save a commit only when all three have it | One node that is down would stop all commits, and three old disks would lose it still |
| Ask the clients | One that saw the commit does refuse the partition. A new client has nothing to compare |
| Ask the backups | A commit is saved before it is in any backup |

A second reader accepts this.

## Three machines that go back to 0.5.0

All of a partition's machines return to snapshots from before their upgrade, with the program of 0.5.0. In the first run they were never upgraded, and have lost power while the catalogue is down. In the second they were upgraded, and saved commits.
They have the same bytes in both, and run only code that was released before notes existed. It elects a leader and serves without asking anybody, so no answer of an upgraded node can stop it (`bugs/1284`). A lone node does ask, and is refused.

| Challenge | Why it fails |
|---|---|
| Have the catalogue refuse their lease | They were seen to serve 100 s after it had begun to refuse them |
| Have clients refuse them | Only a client that has heard of the upgrade could. One that reaches only these nodes cannot tell the runs apart |
| Have an upgraded node send them a map that replaces them | It must reach them first, and they serve until then. It would shorten the fault, and was not built |

No second reader has checked this.

## A root whose reply the network loses

The node writes a reply to its socket. In the first run it arrives, and the caller's word of that is lost. In the second the reply itself is lost. The node sees the same in both.
In the first the root was returned, so observers must show it within a second. So they show it in the second, where no caller has it. The root is saved, and a retry returns it.

| Challenge | Why it fails |
|---|---|
| Wait for the caller to confirm | The confirmation can be lost as well. Observers would then hide a root that was returned |
| Say stale until it confirms | That is true, and a caller that never confirms would keep every observer stale. A gRPC caller owes no word after its answer |

A second reader accepts this only as a cost. To say stale until a caller confirms shows no wrong root, as the table admits.

## A disk error that leaves a commit unknown

A record is written, its sync fails, and so does every later write. In the first run the record reached the disk, and in the second it did not. The node sees the same errors in both.
After a power loss, the first run's disk is that of a run in which the sync succeeded and the commit was answered, so recovery keeps the commit. The second's lacks it. So neither *saved* nor
*refused* is true in both. The same holds once a batch has gone to the other two replicas, which can save it without its leader.

| Challenge | Why it fails |
|---|---|
| Count a record only once a second one confirms it | The second record's sync can fail in the same way |
| Send a batch only after the leader's own sync | The leader then knows of its own disk, and the followers' errors or silence leave the same doubt |

A second reader accepts this. To wait for the disk only turns the answer into a timeout.

## A disk that another program keeps full

A delete is saved only once its record is durable, and frees space only after a merge has written what remains. Both need blocks. The store can hold blocks in advance, but a fixed number, and
a program that takes every block as it is freed leaves it no way to hold more. So some number of deletes uses up any reserve. The [reserve](../storage/reserve.md) gives each write only what it lacks.

A second reader accepts this where the file system copies on write. Elsewhere a store could reuse its dead files in place, and free nothing for the other program to take.

## Retries older than the table of receipts

A receipt has a `seq` and a root, which cannot be computed from later state. A store that answered every retry for ever would grow with each commit, even if its keys did not. So
some receipts must go, and their retries can only be told *unknown*. They never run again. By the same count, a date maps to an exact `seq` only as far back as history reaches.

A second reader accepts this.

## Idle time before a machine goes down

A lone store saves a key under a rule of a day, and is then idle, so it writes nothing. In the first run the power fails after 23 hours, and the machine is back an hour later.
In the second it fails after a second, and the machine is back at once with a clock that is a day ahead. The disk and the clocks are the same in both.
The key must not go in the second, so it stays in the first too, and is late (bug 86). Waiting is that very fault, and there is no request to refuse.

| Challenge | Why it fails |
|---|---|
| Write the time down now and then | Only shards that changed may do disk work, so an idle store does none. Nor would that cover the downtime |
| Believe a clock that a time service has set | The service can be wrong, and no clock may hasten a deletion |
| Ask a peer | A replica does take the ages of peers that stayed up. A lone node has none, and three may go down together |

A second reader accepts this.

## A letter after a backup by hand

A letter arrives. In the first run its receiver is never backed up. In the second its directory was backed up just before, by a reader that writes nothing there. Every node has the same bytes and messages in both.
In the first the sender must let go of the letter some time, or its disk grows with each one and no purge ends. So it does in the second, and once its history has expired, no store or later backup of it has the letter.
A receiver that then returns to that backup loses the letter, with all its other commits since.

| Challenge | Why it fails |
|---|---|
| Have the backup tell the node | Letters would be kept until the next one, which may never come. A schedule is the promise that it will |
| Refuse the restore, or wait | Neither brings the letter back. So it is refused only until the operator accepts the loss (`bugs/1130`) |

A second reader accepts this.

## A dump of an older copy of a receiver's directory

A lone receiver's directory is copied, and a letter then arrives. A dump of the copy is the same call on the same bytes as in a run with no letter, so it succeeds without that, wherever the copy is put.
Until a node has started on it and reached the sender, the sender's directory has the same bytes as in a run with no copy, so its dump succeeds too. The receiver's dump is of an earlier moment than its sender's, against the manual's order.

A second reader found a way out, by one more fact. The sender's dump could name the `seq` of each receiver by which its letters had come, as the store records for `bugs/1130`. A load of both could then refuse a receiver's dump from below that. The proof holds only for each dump alone.

## A second load of a dump that has no date

A dump without ages has only a root and its keys, so that two of one root are the same bytes. In the first run it is loaded twice. In the second its source is built anew a day later, with the same commits, and that dump is loaded.
The second load has the same input and destination in both. In the second run it must renew the keys, or they expire a day early. So it does in the first, and changes the root.

| Challenge | Why it fails |
|---|---|
| Renew only under a retention rule | A rule that is set later covers the keys too (`bugs/325`) |
| Refuse equal keys | The rerun of a load that was cut short has them too |
| Date every dump | `--ages` does. Lines that a program has written, and dumps that exist, still have no date |

A dated dump's seals are receipts, so they too are [bounded](#retries-older-than-the-table-of-receipts). A store that has forgotten one has the same keys as a store that was loaded from an earlier dump, and must renew them.

A second reader accepts this.

## The last returned root, after a delete

Let R be the last returned root, and let a commit that no caller hears of delete a key of R. An observer may show no later root, and may not go back. Once history has passed that commit,
no reader may get the value (bug 472). A dump or backup of R has it. So R is refused until a caller commits. `backup --durable` and `--addr` still give all that is saved.

| Challenge | Why it fails |
|---|---|
| Serve R without that key | It would be a state that no commit made, under R's root |
| Serve only R's other shards | That would help `get` and `scan`, and was not built. No dump, backup or audit could be whole |
| Have the node return a root to itself | No caller could match what observers then show (bug 935) |

The store does not ask whether the deleted key was in R, so any later delete counts. R also goes with history if its shards have since been rewritten much smaller, since that space is promised back. Writing its manifest again with the new files would keep both, and was not built.
And it goes when the disk or `--pin-cap` needs its room, since no reader may stall the node.

A second reader accepts this for a key that was in R. The cases that were not built are choices.

## A machine that goes back with its memory

A backup by hand copies the root of commit S, and writes nothing to the store. The store commits on, and is purged. In the first run that is all. In the second the machine went back to just before S, with its memory and clock, and saved another S.
Later commits overwrite S in both. To tell the runs apart, the store must have kept something of S that can be checked against that backup. It does not know which commit was backed up, so it must keep that of every one, and would grow with each for ever.
The first run is an ordinary purge, after which backups must go on and be pruned, or the purged values stay in them. So they go on in the second too (`bugs/1113`). The backup still exits with 1, and names the gap.

| Challenge | Why it fails |
|---|---|
| Refuse, or fork, whenever history has a gap | Every purge would need `--take-over`. Its script would give that, in the second run too |
| Wait | The lost course never speaks again, and the signs only fade |
| Chain each root into the next | Checking the chain needs each link since S, which the purge removed |
| Have the backup leave a note on the machine | It may run as a reader, or on another machine. A missing note is then as likely in the first run |

The proof is wrong in one step: a reader can tell the store which commit it backs up, by a lock, without writing. [Landmarks](../backups/landmarks.md) do so.

## A store that has forgotten the line of its last backup

History is gone, and the last backup's commit is of a release that wrote no lines, or of a line that has been forgotten. A sound store and one that was rolled back then have nothing of that commit, as above.
The second must not join the place in silence, so the first cannot either (`bugs/582`). Both fork, which loses nothing. To remember every line would only move the limit to the size of a manifest, and cannot give an old release's commits one.

A second reader accepts this once history is gone. Before that, a store with a schedule could keep its history until the next backup has been made.

## Two recoveries that never met

There is no catalogue. B is forced on, replaces A, and grows to three. A is forced on while none of those runs. In the first run that comes last, and every clock is right. In the second it comes first, and B's side has slow clocks, which are then set.
Every disk and message is the same in both. In the first, B's side is old, and must stop when it hears of A. So it stops in the second too (`bugs/1132`). It keeps its commits, and waits for an operator.

A second reader accepts this for the stop. A forced recovery that reaches both sides refuses to choose (`bugs/1210`).

By the same argument A must stop too. Release 0.5.0 let it serve if the clocks called it the later, which was wrong in the second run (`bugs/1240`). Now both always stop ([sides](../control/sides.md)).
Until they meet, or a catalogue has the list of one, neither can know of the other.

## The catalogue's own doubtful election

The catalogue's nodes all restart, and one is empty. The election that follows is doubtful for the same reason as any partition's: a blank vote may come from a machine that was replaced and emptied.
A partition settles that with the catalogue's list, and the catalogue has none to ask. Another witness would have the same doubt about itself. So it waits for `cluster confirm`, and so does any partition that needs it (`bugs/1176`).

A second reader found a way out where data nodes have machines of their own. A witness has the same doubt only if its own disks are empty too, so whole partitions could vouch for the catalogue's members, if each change of those waited for them.
It accepts the wait where all share the same three machines.

That was wrong: the catalogue can be [its own witness](../replication/double-faults.md#the-catalogue-as-its-own-witness).

## A revival that every store has lost

Each revival's `seq` is saved in the catalogue and in every partition first. If all of them are then restored from earlier backups, their bytes are those of a run with no such revival, so the next cannot be made to pass it.
It still leaps by over 2^36 from the backups, by a drawn amount, and old clients are refused. A clock does not help, since each leap would take a day of microseconds.

The storms required even that one to pass, and 3 seeds of 321 reached the case. They now excuse it only if every store has been restored since and none has the record, and require that no `seq` is used twice.

A second reader accepts this for backups by hand. A clock would also be unsafe, whatever its unit. With a schedule there is a way out: the places outlive the stores, so a revival could first write its `seq` there, and a restore read it.
`cluster restore` now passes the newest backups of its destination (`bugs/1292`), so only a revival that no backup there has is left.
