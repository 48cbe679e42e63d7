# 718. Keys expire under a group's removed rule

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A commit with `skip_unchanged` removes a group's rule. The list of rules is empty, but a key that is put afterward expires.

**Cause.** The leader learns of a change by the version of the copy's mark. That is a put of an empty value, which the flag drops.

**Fix.** The mark is a counter, and no flag drops an `add`.

**Test.** `lose/keys-expire-under-a-groups-removed-rule`
