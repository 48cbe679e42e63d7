# 72. A reader could keep a store from opening

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Another user's processes locked `watermark` and each new draft of it, and opens failed.

**Cause.** The draft was readable before the writer had locked it.

**Fix.** It is made with mode 0600, and gets the old file's mode once it is locked. Root and the store's own user can still race for it, as they can take `lock`.

**Test.** `pins::a_reader_that_locks_every_new_watermark_does_not_keep_the_store_from_opening` in the simulator's `observer` suite fails without the fix.
`promise/reader-keeps-store-from-opening` holds.

**Cost.** None.
