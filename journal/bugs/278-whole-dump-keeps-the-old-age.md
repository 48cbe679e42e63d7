# 278. A second `load` of a dump without ages kept a renewed key's old age

Status: fixed
Found by: the testers of the operator's tools and of the clients, as 278 and 289

**How it showed.** A key had been written again with the same value at the source. It expired at the destination 4 s after that,
under a rule of 16 s.

**Cause.** The fix for 118 passed over an equal key that came with no age.

**Fix.** It is put again as new if the destination has any retention rule, or with `--overwrite`, which is how a load is repeated
after its source has changed.

**Test.** `an_equal_key_without_an_age_is_renewed_where_its_age_may_count`. Without the fix the key keeps its age. Both testers'
scripts exit 0.

**Cost.** Such a rerun writes every key again. A plain rerun on a store with no rule still writes nothing, so a rule that is set
later counts from the first load.
