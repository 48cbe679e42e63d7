# 1723. An appended key inside a string was saved as junk

Status: fixed
Found by: a trial as a new user

**How it showed.** An index key was built with an f-string from `commit.appended().number`. Three messages shared the key `Appended(_place=0, _is_whole=False)`, or `[object Object]` in TypeScript.

**Cause.** Both languages turn any object into text.

**Fix.** `__str__`, `__format__`, `toString` and `toJSON` raise a `TypeError` that names the list form.

**Test.** `test_a_commit_uses_its_own_appended_key`, its twin in TypeScript, and wrong/appended-key-in-a-string-is-saved-as-junk.

**Cost.** `print` of such a key raises too. Its `repr` works.
