# Landmarks: descent that outlasts history

## The problem

A backup must know that its store passed through the last backup's root. History shows that for an hour, and [lines](../storage/lines.md) after that, unless the machine was put back with its memory (bug 1113).
A store cannot keep every root, and does not know which one was backed up. Three kinds of note stood in: in the user's home, in the node's directory, and in the place. Each could only show some rollbacks, so no note meant a pass.

## Options

| Option | Result |
|---|---|
| Fork whenever history has a gap | Reasoned: every nightly backup would need `--take-over` |
| The backup writes a note into the store's directory | Reasoned: it must be able to run as a mere reader |
| The node writes a note when a reader asks | Reasoned: it needs room and a sync, and a stopped store needs another mechanism |
| The plan: the node ends its line on request, and the backup copies the root at which it ended | Reasoned: the backup would have to give up its pin, and that root may never have been returned |
| **The same, but the record only names that root** | Chosen |

A store that passed through a later root of the same course also passed through the backup's. So the backup keeps its own root, and names the first line's end that it sees at or after it.
A stopped store needs no request, since its next open starts a line. The request and the answer are locks, so nothing is written, and it works on a full disk.

## What the first sketch missed

- A heartbeat is no answer: batches of the old line may still be in flight. The writer answers only once all that it has ordered is saved. A busy one need not, since its next record shows the landmark.
- A request that is only a flag would end a line at each tick, for as long as its reader is stopped. So it names a `seq`, and is served once.
- `restore --at` took any change of line for a restart, and so refused a time just before a backup. An older test found that. A run numbers its later lines in turn, which tells them apart.
- A paused node, or a crashed one that may yet lose the end of its log, cannot promise. The record says so, and a store that lacks such a landmark forks as a doubt.

## Not built

The plan also has a lease name its line, and keeps `hardware.rs` only for backups by hand. That wait would not stop a clone once its original is down, which the hardware's names do. So both stay as they were.
