# 1043. Catalogue can never be backed up fresh

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** `backup --dir` of a healthy catalogue failed as stale, and advised an empty commit, which the catalogue refused.

**Cause.** Since bug 935's fix the cluster's own commits return no root, and the catalogue took no others.

**Fix.** It takes an empty commit that names it, and `--partition` reads `catalogue`. To let its own commits return roots was weighed, but observers would again show roots that no caller has.

**Test.** `groups::the_catalogue_takes_only_an_empty_commit_which_lets_it_be_backed_up`, and `promise/catalogue-can-never-be-backed-up-fresh`.

**Cost.** That commit must come before each `backup --dir`, as for a pool's partition. It needs the address of a node of the catalogue: the first test gave a partition's, and the client did not find the way.
