# 332. The feed's dates went back after a purge and a restart, or a restore

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** A clock was 60 s ahead for one commit. After a purge and a restart, commits were dated a minute before earlier ones, and
`watch --since` left some out with no `too_old`.

**Cause.** The date that the fix of bug 37 keeps was only in the records. The timeline, which outlasts them, gave a short stretch of such dates up sooner.

**Fix.** The timeline too lets a date stand that is at most two minutes ahead. So it has the kept date, in manifests, images and backups, and an open
with no history takes it from there.

**Test.** `dates::a_kept_date_outlasts_the_history_that_had_it` fails without the fix.

**Cost.** After a clock was up to two minutes ahead, however briefly, `SeqAt` and `restore --at` are early by up to that much, for moments before the
clock has passed those dates. They were so already after a longer stretch.

From reading `Timeline::advance`: the commits that were made while the clock was behind are all dated at once, after the latest date by at most as much as the last of them was behind it. So an answer can
be early for that much longer. It is never late for this, and the store cannot tell which of the two clocks was right.
