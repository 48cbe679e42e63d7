# 733. A full disk refuses a group's rule

Status: fixed
Found by: a tester who did not write the code

**How it showed.** A group filled its disk, and the rule that would make room was refused as `disk_full`.

**Cause.** A group's rule is a put among its own keys, and only puts in the deeds' shard passed on a full disk.

**Fix.** Puts of own keys count as deletes do. That also lets a full sender record that its letters have arrived. A new letter or a mover's put is still refused.

**Test.** `a_full_disk_takes_a_groups_rule_but_no_key_or_letter`.

**Cost.** Rules can use up the room that is kept for deletes, as a plain store's can.
