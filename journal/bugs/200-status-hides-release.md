# 200. `cluster status --all` did not show the release

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The table on a terminal had no such column.

**Cause.** It was left out.

**Fix.** The column is added.

**Test.** `people_see_each_node_s_release`, which fails without the column.

**Cost.** None.
