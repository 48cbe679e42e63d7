# 164. A `replace` during another skipped the check of zones

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Exit 0, with two copies in one zone.

**Cause.** The command left the check to the leader when there were four members, and the leader made none.

**Fix.** The leader refuses a zone that a staying member has.

**Test.** `replacements::a_second_replacement_shares_neither_an_address_nor_a_zone`: without the fix the request was taken. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
