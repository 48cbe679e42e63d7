# Encrypting backups

A bucket's reader could read every message. Backups had to stay incremental, and a key had to change without a new copy of 2 TB.

| Question | Chosen | Not chosen |
|---|---|---|
| What is encrypted | Each chunk, list and record by itself, bound to its object and offset | Whole objects: a restore reads ranges of packs |
| The cipher | XChaCha20-Poly1305, from RustCrypto, with random nonces | AES-GCM from *ring*, which is linked already: its short nonces put a limit on a key's uses that three copies would have to count together |
| Keys | A random one for each place, kept twice under the operator's | The operator's alone: a change would rewrite everything |
| The key file | Hex, with several lines allowed | A passphrase: a weak one would look as safe |
| A plain record in an encrypted place | Damage | Reading it: whoever can write the bucket could then forge a backup |

Leases stay plain. They have no keys or values, and `cluster status` needs none of the secret.

On four pinned cores and a memory file system, with a million values of 240 bytes and their history, in three alternating runs: a backup took 0.82 to 0.96 s without a key, and
0.94 to 1.03 with one, for 14% more CPU. A restore took 0.44 to 0.56 s either way.
