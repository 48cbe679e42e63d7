# 1114. A mover's feed was opened again at each call

Status: fixed
Found by: a fixer, from reading

**How it showed.** In a simulation, a mover that went on where it had stopped made its source read the manifest again. No answer was wrong.

**Cause.** Since 930 a feed's cursor has a line. `Host::changes` compared it with a cursor made from a `seq`, which has none, so no feed that had read a commit was found again.

**Fix.** The comparison leaves the line out. A kept feed is already tied to the store's fence.

**Test.** `history::a_mover_that_goes_on_where_it_was_keeps_its_feed`.

**Cost.** None.
