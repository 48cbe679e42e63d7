# 1026. An erasure during an upgrade delivers letters twice

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** An upgraded leader delivered ten letters of 0.4.0, their sender was erased, and a node of 0.4.0 then led. The counter reached 20. The fix of 951 brought this in.

**Cause.** The erasure converted the named mark while the sender still kept those letters.

**Fix.** `erase` converts none. `compact --group` does, in a second pass, once every partition has deleted the group's letters.

**Test.** wrong/erasure-during-an-upgrade-delivers-letters-twice. The two releases now [refuse each other](../replication/peers-version-4.md), which it checks too.

**Cost.** One more call to each partition.

**Since 0.6.0** no node or client works beside a node from before 0.5.0, so the script is gone.
