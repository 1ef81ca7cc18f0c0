# Each grant on a large key kept a copy of the key in the controllers' memory

Status: open

Found by an independent test of the libraries, by a model (`library_grants_exhaust_controller_memory`).

**Symptom.** 250 grants on a key with 9,750 took each controller from about 60 to 550 MiB or more, and the growth would have continued to about 8 GiB.

**Cause.** Each grant rewrites the key's record of 1.1 MB, and etcd keeps 5,000 entries of its log in memory, whatever their size.

**Fix.** Partial. etcd keeps 200 entries, plus up to 100 since its last compaction, which bounds the growth. The 250 grants still cost 423 MiB (one run).

**Alternatives.** One record for each grant would remove the cause, and changes the format of the state and of backups.

**Test.** None.

**Cost.** A follower that is over 200 entries behind receives a snapshot.
