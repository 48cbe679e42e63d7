# The reserve for a full disk

Deletes on a full disk live on a file that the store gives up. The outside checker filled a tmpfs, freed it, and filled it
again a few seconds later: 22 of 72 deletes were refused. The simulated tests had never filled a disk twice from outside.

**It came back too late.** Only a checkpoint made the reserve again, while puts resumed at once. Now the order stage makes
it before it admits data, and so does a follower before it takes an entry. With the reserve in place that costs one atomic
load. Open does not make it, since opening a clean store must write nothing.

**It went too late.** If the disk filled between a delete's admission and its write, the batch was rolled back and refused,
and only then was the reserve given up. Two ways out were weighed; only the second was built.

| Way | Price |
|---|---|
| Order the batch's deletes again after the rollback | Every commit's body is kept until it is saved, and a decided identity must be undecided. A replica has already restarted by then |
| Give up the reserve and repeat the write | Puts that were already in flight use some of the reserve |

Only creates and writes of shard logs and commit segments are repeated. A failed sync never is, and tables and spare
segments must not eat the reserve.
