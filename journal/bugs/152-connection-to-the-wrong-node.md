# 152. After nodes changed IP addresses, a Rust client never found the leader

Status: fixed
Found by: the tester who tried public bug reports

**How it showed.** Its connection for one name led to another node, and stayed open.

**Cause.** The answer's `addr` was never compared with the name dialled.

**Fix.** If a member's name is answered by another node, or any name by a stranger, both clients dial again. A seed that is no member may be a proxy,
and is not compared. Python looks names up again after half a second, not 30.

**Test.** `a_name_that_leads_to_the_wrong_member_is_dialled_again` timed out without the fix. `stuck/client-keeps-a-connection-to-the-wrong-node`
exits 0.

**Cost.** None known; not measured.
