# 446. An `append` held up the Rust client's next commit with an identity

Status: fixed
Found by: the tester of the clients and TLS

**How it showed.** 4,000 commits that took turns at the two took 3.96 s, against 0.06 s before. At 4,000 a second, most failed.

**Cause.** The first fix of 437, which no release had. Each such pair cost a round of commits, and that had not been measured.

**Fix.** It was undone, and 437 is fixed in the store.

**Test.** No test asserts a speed. `promise/appends-hold-up-named-commits` holds.

**Cost.** None.
