# 1702. A keyed commit that got 200 applied later, over newer writes

Status: fixed
Found by: the tester of the clients

**How it showed.** A try with `skip_unchanged` waited in a paused gateway. Its repeat changed nothing, and got 200. The first then applied, over the caller's later commit.

**Cause.** A commit that changes nothing writes nothing, so it left no record to stop the earlier try.

**Fix.** A key with `skip_unchanged` is invalid, at the gateway and at the node. To write the record would break the promise that such a commit writes nothing, and would take away all that `skip_unchanged` gains.
The other keyed commits that left no record were those with no operations, which can never apply, and those that were invalid by what their group had. *Invalid* is now recorded as a conflict is.

**Test.** `keyed::a_keyed_commit_cannot_skip_what_is_unchanged`, and `a_commit_that_its_groups_keys_made_invalid_shuts_out_an_earlier_try`. The script holds.

**Cost.** A program that sends both must leave one out. An invalid keyed commit takes a second round trip, and may spend its key.
