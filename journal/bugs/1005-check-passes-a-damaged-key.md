# 1005. `backup check` passes a damaged key object

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `backup check` passed with a bit flipped in `keys/a`.

**Cause.** It read only as far as the first good copy.

**Fix.** It reports each copy that is missing or damaged.

**Test.** `either_copy_of_a_places_key_will_do_and_the_next_backup_mends_the_other`.

**Cost.** One small read for each copy.
