# 974. New groups' rules starve old groups' expiry

Status: fixed
Found by: the tester of retention

**How it showed.** With 40,000 groups that had rules, and two new ones a second, half of the old ones kept a key 50 s into a rule of 2 s.

**Cause.** Any change of a rule dropped all sweeps of its copy, and began the search for rules again.

**Fix.** The leader hears from the commit whose rules have changed, and reads just those. A search always runs to its end, and another follows if anything changed, for commits whose outcome was unknown. Sweeps also outlast a change of the copy's parts.
The keys now go in 4 s. The control had taken 16.

**Test.** `a_rule_that_is_set_all_the_time_holds_up_no_commit_and_no_search`.

**Cost.** A new leader's first search reads 16 times as fast.
