# 1286. A letter can apply twice if the catalogue goes back with its lone sender

Status: open
Found by: the author of the notes

**Promise.** Each letter applies once, and a commit that is refused has had no effect.

**How it shows.** A lone node and all three of the catalogue return to snapshots of one moment. A commit whose letter had arrived is sent again under its identity, and is *refused*. Sent as a new commit, as the refusal advises, its letter applies a second time.
Release 0.5.0 answers *unknown*, and so does this one if the catalogue keeps its disks. So it is a regression.

**Cause.** Release 0.5.0 doubted every identity of a lone node's earlier runs. [The notes](../notes.md) replaced that, and here the note goes back with the disk.

**Next step.** Neither way has been tried. The receiver could keep the sender's noted position with its mark, and a lone node ask for those as it starts. Or an earlier run's commit with letters could stay *unknown* again, after each restart.

Expected to fail: wrong/letter-doubles-when-the-catalogue-goes-back-too
