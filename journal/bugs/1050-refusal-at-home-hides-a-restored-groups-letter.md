# 1050. The home refused a restored group's commit whose letter had arrived

Status: fixed
Found by: the tester of the last record

**How it showed.** A group committed in partition 0, and left for 1, which was restored from before all that. It moved to 0 again. The repeat was `Refused`, and the resend counted the letter twice.

**Cause.** The client asked whether the answering *store* had gone back. It was the group that had.

**Fix.** The node compares the range's `revived`, which moves with the group ([the rule](../clients/proof-of-no-effect.md)).

**Test.** The script and its control hold. Script in CI: wrong/refusal-at-home-hides-a-restored-groups-letter

**Cost.** A field in `Identity`, and a suffix in `home` once a group has been restored.
