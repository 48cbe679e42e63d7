# 725. A rule for one lane empties the others

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A line sets the rule `*` with `"lane":"typing"`. It is saved, and the messages of the lane `chat` expire.

**Cause.** `RawOp::build` numbers the lane and then drops it. It refuses any other field that an operation does not use.

**Fix.** A rule with a lane is invalid, also when `--lane` gives it.

**Test.** `lose/rule-for-a-lane-empties-the-others`
