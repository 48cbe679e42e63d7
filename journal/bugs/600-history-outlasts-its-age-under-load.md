# 600. A short history outlasts its age under a light, steady load

Status: fixed
Found by: a test of the promises on the real programs

**How it showed.** With `--history 20s` and a commit a second, commits stayed for up to 107 s, and the feed gave a deleted value for 60 s. With no commits it went in 21 s.

**Cause.** A segment expires, and the next is ended by its age, only once a checkpoint has passed it. A load that never pauses and fills nothing got a checkpoint once a minute.

**Fix.** With a stated age, a checkpoint is due once the log has left a segment and an eighth of that age has passed since the last one. It is paced to take
at most another eighth, and no log's sync is put off for more than half of the age. A shorter gap for all checkpoints would also do, but some would pass no segment.

**Test.** `clocks::history_ends_soon_after_a_short_age_under_any_steady_load` fails without the fix. `promise/history-outlasts-its-age-under-load` went from 61 s to 27 s, polling once a second.

**Cost.** More checkpoints under load, if the age is under eight minutes. Commits do no more work, and an idle store writes nothing.
