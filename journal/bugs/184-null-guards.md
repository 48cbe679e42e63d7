# 184. `null` in `apply` dropped a guard

Status: fixed
Found by: the tester of the clients

**How it showed.** `"before_seq": null` deleted a whole range, `"if": null` dropped the conditions and `"id": null` the identity, all with exit 0. A
script that builds lines from a missing value prints just that.

**Cause.** The parser read `null` as an absent field.

**Fix.** `null` is invalid for those three, and for a scan's prefix. It still means absent where that widens nothing, as for a first page's `cursor`.

**Test.** `requests::a_guard_that_is_null_is_a_mistake_and_no_wider_request` in `crates/cli/tests/cli`. Without the fix the range delete was saved.
`lose/null-before-seq-deletes-everything` holds.

**What failed.** Nothing was tried before this.

**Cost.** A program that wrote `null` for no identity or no conditions must leave the field out.
