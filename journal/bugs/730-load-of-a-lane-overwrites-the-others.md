# 730. A load of one lane overwrites the others

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A group's old dump is loaded with `--lane c/1 --overwrite`. The lane `c/2` gets its old values back too.

**Cause.** The flag only stands in for a lane that a line lacks.

**Fix.** A line whose lane differs from `--lane` is refused.

**Test.** `lose/load-of-a-lane-overwrites-the-others`
