# 1483. A group's `load` gave its dump's age to a key that a client had just written

Status: fixed
Found by: the second reader of the changed tests, by reading

**How it would show.** A client writes a key again with the same value, which renews it. A load of an older dump then puts it with the dump's age, and a rule deletes it early.

**Fix.** A commit of a load that finds an equal key gives no age.

**Test.** `test_a_load_gives_no_older_age_to_a_key_that_was_written_again`.

**Cost.** A rerun makes the keys of the first run count as new, so they expire late. A plain `load` reads the ages that are there and takes the lower, and a group's should too.
