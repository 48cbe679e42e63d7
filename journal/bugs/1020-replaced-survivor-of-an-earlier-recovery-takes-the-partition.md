# 1020. A replaced survivor of an earlier recovery takes the partition

Status: fixed
Found by: the tester of the fixes of epochs

**How it showed.** A was forced on and died. B was then forced on, and A was replaced. When A booted, the three healthy members stopped serving. If A had only been paused, a new client read a saved key as absent. It came with the fixes of 906, 926 and 958.

**Cause.** The eras of two recoveries that never met are in random order. The map preferred the higher, and told the replicas, which ended their own era.

**Fix.** A placement records when its leader wrote it, and when nodes left. A merge finds a recovery abandoned if a lower era replaced its leader afterward, and it has gained no node of its own. Copies pool such eras, and those lose to any other, so no replica is told of them. A replaced node in such an era exits with 78.

**Test.** `a_recovery_whose_survivor_was_then_replaced_gives_way_for_good`, `a_recovery_stands_if_it_came_after_the_removal_or_has_gained_a_node`, and its script.

**Wrong guess.** The map was not the only way. With that mended, the script's `paused` still failed: the survivor's heartbeats carried its term. A replica now takes a later era from no message of a node that it has removed.

**Not chosen.** To overrule any removed node would undo 958, where the recovery came after the removal. The two sides exchange nothing in either case, so only clocks tell them apart. Eras drawn from the clock would not mend 1021.

**Cost.** Up to about 350 bytes in a placement. Wall clocks must agree to within the time between the recovery and the replacement.

**What was left.** A member whose map lacked the replacement still yielded, and so did all if the recovery had gained a node (1056).
A survivor that was only paused answers those who call it until it hears a peer: [`--off` was not true of it](../testing/limits.md#old-nodes-that-are-named-as-off).
