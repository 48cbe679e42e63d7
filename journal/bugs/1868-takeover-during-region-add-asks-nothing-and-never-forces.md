# 1868. If home was lost during `region add`, a takeover asked nothing, gave its order, and never forced

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Home died while the new standbys replayed its log. `region switch` explained no loss, waited 77 s and more, and failed with "the order stands".

**Cause.** A log that ends before its node's own addition has no standbys, and the command took that for a partition that an earlier run had forced, as in [1708](1708-switch-says-swapped-of-a-partition-that-stays-at-home.md).

**Fix.** Nodes count for a takeover only if the most complete of them is a member by its own log. Otherwise the command changes nothing, and names `force-recover` or a restore. `can_take_over` goes by the same rule.

**Test.** `standbys_that_have_yet_to_copy_their_own_addition_do_not_take_over`.

**Cost.** None.
