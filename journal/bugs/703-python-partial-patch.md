# 703. Under a partial gevent patch, a Python call stops all greenlets

Status: fixed
Found by: a tester of the change that caused it

**How it showed.** With `patch_all(thread=False)` or `select=False`, a greenlet in `watch` starved the others for ever.

**Cause.** The fix of 554 waited on patched locks and `select`, and parked the thread unless both were patched.

**Fix.** It uses gevent's or eventlet's own means once anything is patched.

**Test.** `test_a_feed_lets_other_greenlets_run_under_any_patch`
