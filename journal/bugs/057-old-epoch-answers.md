# 57. After `force-recover`, a survivor that lagged served no read, and its observers were wrong

Status: fixed
Found by: the review of 5e87bd0, and a tester who followed other testers' leads

**How it showed.** Reads timed out for good, observers stayed behind, and later showed a root that nobody had returned.

**Cause.** The survivor kept its old leader's answers and returned `seq`s, which waited for entries that never came. They blocked the queues, or were
taken for the new epoch's.

**Fix.** A replica forgets its asks and answers when it first hears of a later era, and the store forgets its pending releases when it enters the
epoch.

**Test.** `epochs::a_survivor_that_lagged_serves_reads_and_shows_only_what_its_own_epoch_returned`: without the replica's half the read failed, and
without the store's the observer stayed behind. The three reproductions hold.

**What failed.** Nothing was tried before this.

**Cost.** None.
