# 1211. A recreation loses a letter in silence if its receiver got it elsewhere, and came back (1130 by another way)

Status: fixed
Found by: the tester of the fixes of connections

**How it showed.** A partition was backed up by hand. One of its groups left, got a letter, and returned. The sender let go of the letter. A recreation from that backup exited 0, with the debit and no credit.

**Cause.** The sender's record names the partition where the letter arrived. Nothing recorded that it then reached another, inside its receiver.

**Fix.** Before a store drops a copy, it records the `seq` at which each present owner took those groups. Once any letter of the pool has been let go, a recreation or a restore below that needs `--accept-data-loss`.

**What failed.** The first build counted those records in every pool. `wrong/refusal-at-home-hides-a-restored-groups-letter` showed that it refused a recreation which lost no letter.

**Not chosen.** Searching the copy for marks before its drop: that seeks twice for each group, within one call's time.

**Test.** `a_recreation_is_refused_behind_letters_that_came_with_their_receiver`, and its control `a_recreation_is_not_refused_from_after_its_last_take`.

**Cost.** A commit for each drop, and moves pass these records on as they do those of letters. It was not timed. A backup from before a move needs the flag even if only other groups had letters.
