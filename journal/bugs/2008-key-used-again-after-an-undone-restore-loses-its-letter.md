# 2008. A key that was used again after an undone restore lost its letter

Status: fixed
Found by: the tester of the fixes of loads and letters

**How it showed.** A keyed payment was taken back and replayed, and the restore was then undone. Eleven minutes later the same payment under that key was saved as a new one, and its letter was dropped.

**Cause.** The courier asked whether the sender still had the commit of the *last* letter with that stub. That was the replay, which was gone, while the first was back.

**Fix.** A replay keeps the ids of the letters before it, and the courier asks about all of them.

**Test.** `keyed::a_key_that_is_used_again_sends_its_letter_though_a_replay_of_it_was_taken_back`. `lose/key-used-again-after-an-undone-restore-loses-its-letter` takes eleven minutes, so CI leaves it out.

**Cost.** One more read for a letter whose key is used again.
