# 960. One letter blocks its outbox

Status: fixed
Found by: the tester of stress

**How it showed.** With the key `undelivered/99999999999999999999` at the receiver, a letter that could not apply held up all later ones.

**Cause.** It was set aside with an append, for which no number was left.

**Fix.** If the append fails, it is put under `undelivered/from-`, its sender's position and its id.

**Test.** `a_letter_is_set_aside_though_no_number_is_left`.

**Cost.** None.
