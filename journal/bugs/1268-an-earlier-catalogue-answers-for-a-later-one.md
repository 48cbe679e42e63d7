# 1268. With a slow clock, an earlier catalogue answers for a later one

Status: fixed
Found by: the fixer of 1266

**How it shows.** Two catalogues are created by commands that know nothing of each other, the second by a slow clock. When they meet the second exits, and the first answers. 1 of 1. Its lists and notes date from before it went down, and would pass an old disk until the leaders have renewed them. I did not stage that wrong answer.

**Cause.** The fix of 1263 left the catalogue to its numbers, since it holds nothing of its own. But an empty catalogue refuses where a stale one vouches.

**Fix.** A catalogue names those before it as any recreation does. In a dispute it gives no list and no note, and a node that knows of the dispute asks it for no list. The way out is `add-catalogue --recreate`, since neither side is worth keeping.

**Test.** `wrong/earlier-catalogue-answers-for-a-later-one`, and `generations::tests::two_catalogues_that_never_met_are_disputed_too`.

**Cost.** Such a pair counts as a catalogue that is down until that command, with right clocks too.
