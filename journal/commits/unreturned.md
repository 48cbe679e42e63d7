# Checkpoints that pass the last returned root

## The problem

Observers show only roots that a commit [returned](returned.md). Up to 0.3.0 the store kept that root readable in the simplest way: no flush and
no manifest went past it. But an expiry has no caller, a crash hides the last return, and a caller may hang up. On a quiet store, all
background work then waited for a commit that might never come.

That showed as a deleted value in the feed a minute after a history of 4 s (472), an empty commit that set off writes (80), a repaired replica
that lost its trust (425), and a seed that was refused (440). Earlier fixes had treated symptoms. A limit on stranded bytes refused commits (65),
and since a refusal returns no root, *loans* let one through now and then, with a backoff in the fourth power (49, 225).

## Options

Only the last was built. The others were reasoned through, so they have no numbers.

| Option | Why not |
|---|---|
| The node makes a commit of its own | Observers would show a root that no caller has had |
| Refuse observers as soon as a manifest passes their root | A crash or an expiry would end every stale read within seconds |
| The catalog takes each record as it is saved | Under load nearly every checkpoint is then ahead by a batch. A fresh observer would need an older manifest, which a full disk cannot keep |
| Drop the older root once a later one is returned | The commit that returns it may be empty, and removals would follow. That is 80 again |
| **Wait a second, then pass it, and keep the older root as history** | Chosen |

## The design

A saved record enters the catalog when it is returned, or after a second. Observers are stale by then, so a fresh one is never refused.
An open and a close do not wait. The catalog names the last returned root, and images carry that name. The manifest also names the older manifest
that leads to that root, and the store holds it as a reader would. That pin ends by history's age or size, by half of the cap on pins, or by a compaction.

Three things needed care:

- A caller's receipt is looked up by its record. A reply can wait for seconds behind a leader's confirmation, so the catalog never passes an unanswered record by time alone.
- A segment used to end only when the catalog had every record. With an unreturned commit each half second that is never so, and history would not have expired.
- A backup may have pinned the same manifest while it was current. So the store cannot end its own pin by removing the file. It publishes a manifest that no longer
  names it, which keeps new readers out and leaves the backup alone.

The loans, the limit, two of the five marks on a full disk, the hold on retention during a compaction, and the empty commits of `add-replicas` and of a
partition's founding are gone. `shardroot compact` still makes one, since it prints a root.

## What failed

A compaction first gave up only the roots before its start. If an expiry came while it ran, the store kept a manifest from before the compaction,
with the deleted values. The storms did not see that, since they do not look for leftover bytes. It now ends the pin after its own checkpoint.

## Cost

In the simulator, 2 MB of commits a second on a budget of 16 MiB took at most 12.7 MB of logs when no caller waited, against 10.5 MB when each did.
Before, most of those commits were refused. Speed was not measured. A batch takes the ledger's lock once less.

A stale observer can now be refused, and a feed that waits at its root can fall out of history. With `--history 0` both happen within seconds.
A root that is returned late, between the one named and the catalog's, is shown only while history has its record.
