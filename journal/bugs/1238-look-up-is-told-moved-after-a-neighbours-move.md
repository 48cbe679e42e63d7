# 1238. After a neighbour's move, the look-up of an unknown commit never got a verdict

Status: fixed
Found by: the tester of the clients

**How it showed.** A Python commit with a bare identity timed out while another group of its range moved. On a quiet pool that served its group, its look-up then ran out of time, with "no partition served this group".

**Cause.** That of 1218. The store turned the commit away under the old tenure, and gave that remembered `moved` to each look-up under the new one.

**Fix.** That of 1218.

**Test.** That of 1218 has a bare identity too. The script left 28 of 40 look-ups unknown before the fix, and none of 37 after it.

**Cost.** See 1218.
