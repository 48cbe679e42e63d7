# 1875. The recipe erases a group, and `load` then refuses for a harmless rule

Status: fixed
Found by: the tester of the callers' fixes

**How it showed.** A rule for `typing/` had come since the dump, and matched none of its keys. The recipe erased the group, and `load` then refused, which left it empty.

**Cause.** The first fix of [1812](1812-group-recipe-keeps-the-rule-that-emptied-it.md) compared patterns and not keys, and refused before it saved anything. No release had it.

**Fix.** `load` judges each key by the shortest rule that matches it, then and now. It saves every key, and only then fails.

**Test.** `a_group_is_not_loaded_back_under_a_rule_that_has_come_since`.

**Cost.** Each key is matched against the new rules, of which there are mostly none.
