# 1792. A replaced survivor that boots stops a healthy partition

Status: open
Found by: the tester of the stated limits

**Trigger.** A node is forced on while the catalogue is down, and dies with no caller's commit saved since. The catalogue returns. A second node is forced on, and the first is replaced. All is healthy. Then the first boots.

**How it showed.** 2 of 2. Commits stop, and are still stopped 30 s after that node is killed again. So with no catalogue (1 of 1). It holds if the node stays off (1 of 1), or if the catalogue saw the first recovery (1 of 1).

**Cause.** By the design in `journal/control/sides.md`. The members stop on the survivor's lineage alone.

**Fix** (not tried). One exists for this case. Let the restarted survivor's hello say that it has saved nothing in its era, and end that side. Or let the catalogue's list decide. The proof convinces me only where both sides have commits and there is no catalogue.

**Elsewhere.** The only way out ends every client and feed.

**Test.** `stuck/replaced-survivor-stops-a-healthy-partition`, which is expected to fail.
