# 1718. `apply` ended a group's scan early if the names were long

Status: fixed
Found by: the tester of the clients

**How it showed.** With UUIDs for the group and the lane, a scan with no limit gave 4,540 of 10,000 keys, and `apply` exited with 0.

**Cause.** `apply` first asks for 1 MiB, and took a page under that size for one that its limit had ended. The node counts stored keys, which have both names.

**Fix.** A page is whole only if it has no cursor, or has `limit` entries. `Scan::after` counts callers' keys too, but only to stop at `max_bytes`, and then it keeps the cursor.

**Test.** `a_scan_under_long_names_runs_to_its_limit`, and wrong/apply-ends-a-groups-scan-early.

**Cost.** None.
