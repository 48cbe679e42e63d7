# 1210. A forced recovery chooses the log of a replaced survivor

Status: fixed
Found by: the fixer who weighed 1132

**How it showed.** The replaced survivor of an earlier recovery booted, and stopped the partition (1132). The operator forced a recovery while it ran. The command chose its log, and a key that three answering members had saved was absent.

**Cause.** The command takes the log with the highest term. Only clocks order the eras of [two recoveries that never met](../testing/limits.md#two-recoveries-that-never-met), and the later one's was slow.

**Fix.** The command refuses if the logs of the nodes that answer end in more than one forced recovery. It names the nodes of each, and the operator stops all but one side. A log from before any recovery still ranks below the others.

**Not chosen.** Refusing only if one side has replaced the other: a slow clock misorders the two without a replacement too.

**Test.** `lose/recovery-chooses-a-replaced-survivor`, and `it_does_not_choose_between_two_recoveries`.

**Cost.** A node does not say which recoveries its log has passed through. So one that took part in a recovery, and only missed the next, must also be stopped before a third. The stop itself stays open as 1132.
