# 1158. A growing node's old disk outbids a group's owner

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** As 1149, and a neighbour in the old range was then moved while the true owner was paused. That gave the old deed a higher tenure, and the owner's saved put was lost.

**Cause and fix.** Those of [1149](1149-growing-nodes-old-disk-takes-a-moved-group-back.md).

**Test.** Script in CI: lose/growing-nodes-old-disk-outbids-a-groups-owner

**Cost.** That of 1149, whose fix this is.
