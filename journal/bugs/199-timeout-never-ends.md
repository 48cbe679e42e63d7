# 199. A cluster command's `--timeout` never ended beside a failing node

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `cluster replace` onto a disk that was too small waited for good. Beside a node that replayed history it gave
up while that was gaining.

**Cause.** Any change in a node's words counted as progress, and nothing else did.

**Fix.** Progress is a state that the node was not in before during this wait, and for one that does not serve, its `seq`
is part of that. `drain --wait` is a plain deadline for refusals.

**Test.** `only_a_state_that_is_new_is_progress` fails when any change of words counts again. Script in CI:
stuck/timeout-never-ends-beside-a-failing-node

**Cost.** None.
