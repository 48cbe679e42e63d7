# 186. `replace` of a live node did not end while another member was down

Status: fixed
Found by: the tester of the core

**How it showed.** The new node caught up and voted, and the old one was never removed.

**Cause.** The old node left only once every other seat was healthy, the dead learner too.

**Fix.** The replacement must keep pace, and any other member may be away. Two healthy voters must still remain.

**Test.** `progress::a_live_node_is_replaced_while_another_is_dead`: without the fix the swap did not end. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** The partition then has two live copies, as it had before the command.
