# 830. Time under the brakes counts toward a replacement

Status: fixed
Found by: `testing/tenants`, in its first run

**How it shows.** A zone was cut off for 18 s, under `--replace-after 8s`. One of its sound nodes was replaced the moment that the zone came back.
At the default of ten minutes, a replacement could be 20 s early. Nothing was lost.

**Cause.** A braked look set each missing node's time to zero. The next look added all the time since that one began, though the brakes had held for most of it.
Looks are slow while nodes do not answer, so that was about 10 s.

**Fix.** No time counts at the look after a braked one.

**Test.** `promise/brakes-count-toward-a-replacement`
