# 1281. Old disks went unnoticed, though the cluster had a catalogue

Status: fixed
Found by: a review of the unsafe defaults

**How it showed.** A plain lone node, or all three nodes of a partition, started on snapshots. They served the old values, in the same epoch.

**Cause.** The catalogue knew who votes, and not how far they had come.

**Fix.** [Notes](../control/notes.md). The partition waits for the newer disks, or for `cluster force-recover --accept-data-loss`.

**Test.** The script fails on 0.5.0, with one node and with three. Its control shows that an idle partition writes no note. Script in CI: wrong/old-disks-go-unnoticed

**Cost.** One commit of the catalogue each second, for each partition that changes. A replica puts off its start by up to 500 ms if the catalogue is silent.
