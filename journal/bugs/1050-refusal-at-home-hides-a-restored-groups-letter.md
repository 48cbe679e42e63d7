# 1050. The home refuses a restored group's commit whose letter arrived (the rest of 1031; narrow)

Status: open
Found by: the tester of the last record

**Promise.** clients.md:29.
**Trigger.** A group commits in partition 0, leaves for 1, which is restored from before all that, and moves to 0 again. The commit is repeated.
**Seen.** 2 of 2: `Refused`, and the resend counts the letter twice. Control (no last move) is unknown, 2 of 2.
**Cause.** `doubting_all_but` compares only the answering store with the home. The home's store never went back, but the group and its receipts did.

Expected to fail: wrong/refusal-at-home-hides-a-restored-groups-letter
