# Proving that a store passed through a root

## The problem

A backup and an observer each hold an earlier root, and must know whether a directory went on from it or was put back behind it. History
answers that for an hour. After that, backups looked for three signs of a rollback, which fade (bug 405). Observers read a side file of
runs, which a full disk could not write (467), and a bad sector could not read (321).

## Options

| Option | Result |
|---|---|
| More signs, or a sturdier side file | Each was built, twice. Each left a hole, since finding no sign proves nothing |
| Keep every root | Reasoned: 40 bytes a batch, for ever |
| Keep thinned roots | Reasoned: misses a lost stretch shorter than the spacing, as dates did |
| **A random line in each record** | Chosen. Up to 10 bytes a record, no new write, and under 20 KB in a manifest |

The line starts as the fence, which each open and each term already draws, so no simulation's random numbers moved.

## What the first sketch missed

- It wrote the fence itself. A lone store that voids a record keeps its fence and gives that `seq` to another commit. A copy taken in
  between then has the same line and another root. So voiding starts a line. A batch that fails before its record does not, or a disk
  that fills often would use up the 1,024.
- Stores from before lines all had line 0, and so all passed for each other. That is now *unknown*, and refused. The root at which the
  first line began is kept, so a backup from just before the upgrade is still exact.
- A machine that is put back with its memory keeps its line. I found no bounded record that tells its two courses apart. [Landmarks](../backups/landmarks.md)
  have since done that ([1113](../bugs/1113-machine-put-back-with-its-memory-keeps-its-line.md)).

## Cost

With history gone, a backup after 1,024 writing opens or elections needed `--take-over`. So did one whose predecessor was older than the upgrade. [Bug 582](../bugs/582-sound-store-must-take-its-place-over.md) raised the first limit and lifted the second.
