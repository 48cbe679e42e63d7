# 1704. An undelivered message went with another key's timer

Status: fixed
Found by: the tester of timers and holds

**How it showed.** A letter that could not apply had a lasting message, and deleted a typing mark after 2 s. Its text under `undelivered/` was gone 2 s later.

**Cause.** The whole text got the shortest of the letter's timers, whatever key that was for.

**Fix.** `timers::lives` says how long each operation's value was to last. The courier keeps one text for each such time, and the lasting one has no timer. So no value goes early, and none outlives its timer.

**Test.** `each_value_of_an_undelivered_letter_lasts_as_long_as_it_would_have`, and lose/undelivered-message-goes-with-another-keys-timer.

**Cost.** Such a letter may become several keys.
