# 40. `status` invented `seq` 0 and a zero root

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With no store open on any node, it printed those and exited with 0.

**Cause.** `Client::status` began with a default head, and kept it if no node gave one.

**Fix.** It fails as unavailable, with what each node said.

**Test.** `status_has_no_root_to_give_while_no_store_is_open` got the zero root without the fix. `wrong/status-invents-a-root` exits 0.

**Cost.** In that state the nodes' details are in the error, and no longer in JSON.
