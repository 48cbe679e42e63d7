# 278. A second `load` of a dump without ages kept a renewed key's old age

Status: fixed
Found by: the testers of the operator's tools and of the clients, as 278 and 289

**How it showed.** A key had been written again with the same value at the source. It expired at the destination 4 s after that,
under a rule of 16 s.

**Cause.** The fix for 118 passed over an equal key that came with no age.

**Fix.** It is put again, as new.

**Test.** `an_equal_key_without_an_age_counts_as_new`. Without the fix the key keeps its age. Both testers' scripts exit 0.

**What failed.** The first fix did so only under a retention rule or `--overwrite`: see 325.

**Cost.** The rerun of a load without ages writes every key again.
