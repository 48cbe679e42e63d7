# 1743. A forced recovery named a `seq` above the commits that it lost

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A cut-off leader took five commits that it could not save. The others confirmed three, and were lost. The command said "at seq 6", and 2, 3 and 4 were gone.

**Cause.** It printed the end of the survivor's log, saved or not.

**Fix.** It prints the last commit that the survivor knows to be saved, and says apart how far its log goes on. So do the lists of sides, and a takeover. A standby knows that of its whole log.

**Test.** `a_side_is_listed_at_the_seq_that_it_knows_to_be_saved`. The storms of whole clusters again hold a recovery to the printed `seq` alone.

**Cost.** After a crash the `seq` is a lower bound, so the explanation may warn of commits that were in fact saved.
