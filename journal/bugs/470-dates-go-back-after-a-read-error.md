# 470. The feed's dates went back after a crash and a read error

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who only read it

**How it showed.** In the simulator. A clock was 100 s ahead for one commit, and the node crashed. The open replayed that record and could not read it a second time, and the next commit was dated 100 s before it.

**Cause.** Without the record, the last date came from the manifest, which was older than the crash.

**Fix.** It comes from the timeline that recovery has brought up to the last record.

**Test.** `dates::a_kept_date_outlasts_an_open_that_can_read_its_record_only_once` fails without the fix.

**Cost.** None.
