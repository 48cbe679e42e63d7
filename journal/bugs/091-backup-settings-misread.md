# 91. Settings of backups were misread

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A relative `backup_to` in a config file started from the working directory. `--rate 50` meant 50 bytes a
second.

**Cause.** Neither flag was declared as its kind.

**Fix.** `backup_to` is a path unless it is a URL, and every `--rate` of a backup or restore uses the parser for large sizes.

**Test.** `a_relative_place_in_a_config_file_starts_from_that_file`, which fails with the binary of 5e87bd0.
`promise/backup-settings-misread` exits 0.

**Cost.** A node that relied on the working directory must be given the full path.
