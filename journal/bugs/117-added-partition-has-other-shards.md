# 117. `add-partition` made 4,096 shards whatever the cluster had

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Moved keys were not where the manual's hash looked.

**Cause.** The default was the store's own.

**Fix.** A new store gets the count of the lost partition or of the others, unless a flag says otherwise. So does one that `init`
or a restore starts empty beside seeds. `load` refuses a dump with another count.

**Test.** `a_new_partition_has_as_many_shards_as_the_others`, which fails with the binary of 5e87bd0.
`wrong/added-partition-has-other-shards` exits 0.

**Cost.** A node of 5e87bd0 ignores the new field. The manual has the upgrade finished first.
