# 1431. After a later `--one-copy`, a partition waits for a catalogue that its cluster lacks

Status: fixed
Found by: the storms of the cluster's control

**How it showed.** A cluster had no catalogue. A partition was forced on with one survivor, and `force-recover` was run again with `--one-copy`, as the manual allows. No new node then gained a vote, so all commits had one copy for good.
After a restart the survivor served nothing, since "the catalogue does not answer". Release 0.5.0 has the same line.

**Cause.** The fix of 1044 saves the waiver with the step that records a catalogue, and that step set `catalogued` whatever its reason.

**Fix.** It records a catalogue only if there is one. A partition that has the false record needs `cluster add-catalogue`.

**Test.** `leases::a_partition_with_no_catalogue_regains_its_copies_after_it_has_accepted_one`, and the storms.

**Cost.** None.
