# 153. A Python client left its partition for a stranger at a retired address

Status: fixed
Found by: the tester of the clients

**How it showed.** After one election it raised `Invalid` for good.

**Cause.** It adopted any leader of its partition's number, and that one's members.

**Fix.** Every node is judged before it is believed: see 101.

**Test.** `test_a_stranger_at_a_retired_address_is_passed_over` failed without the fix. `stuck/python-stays-with-a-stranger` exits 0.

**Cost.** As for 101.
