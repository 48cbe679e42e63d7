# 710. A lone node on an old disk outbids a group's owner

Status: fixed
Found by: a tester of the first fix of 709

**How it shows.** As 709, but the owner is paused, and another group is moved out of the old range. The reconcile then keeps the old copy, and the owner's commits go.

**Cause.** A split gives the rest of a deed a new tenure, which can pass the real owner's.

**Fix.** Until it has heard from the other stores, such a node takes no step of a move either. In a reconcile, a deed does not count as serving beside a later copy.

**Test.** `lose/an-old-lone-disk-outbids-a-groups-owner`
