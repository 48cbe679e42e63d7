# 1105. An undone pool-wide rule still comes back, and deletes, if the other partition is forced on (1065 by another way)

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As [1065](1065-recreation-spreads-an-undone-rule.md), where every partition was recovered at once.

**Cause.** No record was of its present epoch, so the highest edition won, and the restore had kept its low one.

**Fix.** When no record is current, the chosen one's edition leaps by the cluster's generation, which each restore raises.

**Test.** Script in CI: lose/two-recoveries-spread-an-undone-rule

**Cost.** None.
