# 557. A rerun of `init` founded a partition that the catalogue remembered

Status: fixed
Found by: the tester of the catalogue, before its release

**How it showed.** Every data node came up on an empty directory, and `init` made an empty partition 0 that took commits.

**Cause.** It did not ask the catalogue's nodes for an earlier map.

**Fix.** It asks them with the rest.

**Test.** `lose/init-rerun-ignores-the-catalogue`, and `a_rerun_of_init_founds_no_partition_that_only_the_catalogue_remembers`.
