# 1006. A second revival has lower seqs

Status: fixed
Found by: a reading of the limits that the manual and the journal admit

**How it showed.** In the simulation, a range was revived, its store and the catalogue were restored, and it was revived again with lower `seq`s.

**Cause.** Only the catalogue and the revived store knew of the first leap.

**Fix.** A revival first records its leap on every pooled partition, and passes the highest that any has.

**Test.** `races::a_revival_passes_one_that_its_store_and_the_catalogue_have_forgotten`. The storms' checker no longer excuses the case.

**Cost.** A read and a commit on each partition, for each revival.
