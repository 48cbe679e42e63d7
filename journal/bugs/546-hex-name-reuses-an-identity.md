# 546. Under a name of 24 hex digits, two commits got receipts under one identity

Status: fixed
Found by: the review of 25a65f45

**How it showed.** With no fault, two different commits of conditions alone were both answered under one identity. The retry of the first was then *invalid*.

**Cause.** The store took a commit with no operations under such a name for a Python client's stand-in, which it judged again until a record listed it (395).

**Fix.** The store knows of no stand-ins. It also lists the numbers of commits with no operations now, whatever their names. Before, another commit could use such a number after any restart.

**Test.** `unchanged::a_commit_of_conditions_alone_uses_up_its_identity_whatever_its_name` failed before. `wrong/hex-name-reuses-an-identity` holds.
