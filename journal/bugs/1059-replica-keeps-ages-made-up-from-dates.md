# 1059. A replica keeps ages that were made up from dates

Status: fixed
Found by: a reading of the fixed entries. It is what bug 45 left

**How it showed.** A partition of 0.1.0 under a jumping clock went through 0.2.0 and 0.3.0, where one node was emptied and replayed all commits. After the next upgrade a rule of 150 s left 17 of 40 keys that were 22 s old.

**Cause.** Made-up ages were known by a stopwatch of over twenty years. That node had adopted its leader's ages onto a stopwatch of its own. After the upgrade its peers adopted them back.
Bug 45 blamed a replay under 0.2.0, but that release adopted nothing.

**Fix.** The ages of format 2 start again at the upgrade, unless they say where the dates end.

**Test.** `no_age_that_a_release_made_up_from_dates_is_kept`, and `lose/replica-keeps-ages-made-up-from-dates` on the three releases.

**Cost.** After an upgrade straight from 0.2.0 or 0.3.0, a rule deletes none of the older keys until its age has passed once.
Ages that 0.4.0 had already taken over are bug 1156.
