# 954. Dead partition restarts a python snapshot for ever

Status: fixed
Found by: the tester of the clients

**How it showed.** With one partition down, a Python consumer that needed longer than its timeout for another's dump was reset for ever.

**Cause.** The dead partition's `Unavailable` ended the iterator, and a feed that resumes from a cursor starts its open dumps again.

**Fix.** `GroupWatch::next` gives no `Unavailable` while a dump is open. The question is asked again, so the error comes at a later timeout, when resuming loses nothing.

**Test.** Its script, which CI runs.

**Cost.** A consumer hears of a dead partition only after the dumps that are under way.

**Wrong guesses.** The finder proposed to swallow the error for good, and name the partition in each batch. A program that waits to catch up would then wait for ever, where it now gets an error.
