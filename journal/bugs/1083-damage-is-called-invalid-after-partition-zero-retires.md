# 1083. Damage was called `Invalid` once partition 0 was retired

Status: fixed
Found by: the tester of the record

**How it showed.** A group's read met damage, and Python raised `Invalid`, which blames the request.

**Cause.** `Hosted::run` sorts a failure by an empty read. That went to the client's own partition, which for any group is 0.

**Fix.** It goes to the request's group. A retired partition says nothing of another's failure, as in a feed of all groups.

**Test.** The script and its control hold. Script in CI: promise/damage-is-called-invalid-after-partition-zero-retires

**Cost.** None.
