# 109. Rust's `fork` took a restored store for the old one

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** It read and committed with no error while its client was refused.

**Cause.** A fork began with nothing seen.

**Fix.** Forks and siblings share what has been seen of each partition.

**Test.** `forks_and_siblings_refuse_what_their_client_would` read the old value without the fix. `wrong/rust-fork-accepts-a-restore` exits 0.

**Cost.** A program that used `fork` to accept a new store must use `Client::new`.
