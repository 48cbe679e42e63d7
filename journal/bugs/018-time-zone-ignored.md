# 18. A time's offset was dropped if it had a fraction

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** `restore --at` and `watch --since` read `14:00:00.5+02:00` as 14:00:00.5 UTC, with exit 0.

**Cause.** `humantime`'s weak parser stops reading after the fraction.

**Fix.** One call of `jiff`'s parser, which knows offsets. A time with no offset is in UTC, as before. Trailing text, and a zone's
name with no offset, are refused.

**Test.** `an_offset_counts_with_or_without_a_fraction` and `a_time_that_could_be_misread_is_refused`. With the
old parser the first fails. The second passes there, and guards the new one. `wrong/time-zone-ignored` fails there, and exits 0 now.

**Cost.** One more dependency.
