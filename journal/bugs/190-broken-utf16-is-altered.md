# 190. `apply` altered UTF-16 input that was not valid

Status: fixed
Found by: the tester of the clients

**How it showed.** Two keys that each had half of a surrogate pair were saved as one, with two receipts. The same lines in UTF-8 were invalid.

**Cause.** The decoder put U+FFFD in place of what was malformed. `load`, traces and config files were read the same way.

**Fix.** One reader for all of them decodes without replacement, and passes a malformed unit on as a byte that is not UTF-8, so only its line is
invalid.

**Test.** `requests::half_of_a_surrogate_pair_makes_its_line_invalid_and_no_other` in `crates/cli/tests/cli`. Without the fix the line was saved.
`wrong/broken-utf16-is-saved-altered` holds.

**What failed.** Refusing U+FFFD in UTF-16 input was considered. Real messages contain it.

**Cost.** UTF-8 input is checked twice. Not measured.
