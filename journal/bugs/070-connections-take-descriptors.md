# 70. Connections within their limit took the store's descriptors

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With `ulimit -Hn` at 4,096 and 1,900 idle clients, commits and reads failed with "too many open files".

**Cause.** The store took three quarters of the limit and the server half of it, each in its own file.

**Fix.** `open/descriptors.rs` makes both shares. Connections keep theirs. The store gets seven eighths of the rest, less 64.

**Test.** `open::descriptors::tests::a_busy_store_and_all_its_connections_fit_in_any_limit`. With the store's old share it fails at a limit of 256.

**Cost.** The store keeps fewer files open: 1,728 in place of 3,008 at a limit of 4,096, and 39,780 in place of 49,088 at 65,536. Speed was not measured.
