# 1286. A letter could apply twice if the catalogue goes back with its lone sender

Status: fixed
Found by: the author of the notes

**Promise.** Each letter applies once, and a commit that is refused has had no effect.

**How it shows.** A lone node and all three of the catalogue return to snapshots of one moment. A commit whose letter had arrived is sent again under its identity, and is *refused*. Sent as a new commit, as the refusal advises, its letter applies a second time.
Release 0.5.0 answers *unknown*, and so does this one if the catalogue keeps its disks. So it is a regression.

**Cause.** Release 0.5.0 doubted every identity of a lone node's earlier runs. [The notes](../control/notes.md) replaced that, and here the note goes back with the disk.

**Fix.** [The other side of a delivery takes a note too](../control/notes.md#when-the-catalogue-goes-back-too), and a sole voter asks for those as it starts. So the old disk is noticed, as it is when the catalogue stays.

**Test.** The script also runs with the receiver down during the retry (`away`), and with a receiver that goes back (`receiver`). Script in CI: wrong/letter-doubles-when-the-catalogue-goes-back-too
Two holes in the first fix have the scripts `stuck/witness-note-stops-a-restored-pool` and `wrong/letter-doubles-once-its-witness-is-retired`.

**Cost.** One more small commit for each round of letters that a lone partition sends to another, or takes from one.
