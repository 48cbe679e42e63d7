# 1284. A machine that went back to 0.5.0 with its disk served old data

Status: fixed
Found by: the tester of the notes

**How it showed.** A lone node's machine returned to a snapshot from before its upgrade, program and all. The catalogue had a later note, and the node served the old value.

**Cause.** Release 0.5.0 reads no note.

**Fix.** It does ask for its list before it starts. An upgraded catalogue refuses that to 0.5.0 if the partition's note is a lone store's, in the same generation.

**What stays.** Three copies that all go back ask the catalogue nothing before they serve, so nothing outside can stop them. That is in the guarantees, beside the other rollbacks of several disks.

**Test.** The script failed before, and holds, also with `risen`. Script in CI: wrong/snapshots-from-before-the-upgrade-go-unnoticed

**Cost.** One more read at the catalogue for each list that 0.5.0 asks about.
