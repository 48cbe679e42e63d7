# 1027. An outage slows pool-wide expiry among many groups

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** As in 964, with 500,000 groups: keys under a rule of 2 s went after 32 s.

**Cause.** A new leader did not know that the move was over, and so went group by group.

**Fix.** The source saves that its seals are decided.

**Test.** `a_source_remembers_that_its_seal_is_decided`.

**Cost.** One commit for each move.

**What is left.** A target that goes down between a seal and its word still means the slow way, for that one range.
