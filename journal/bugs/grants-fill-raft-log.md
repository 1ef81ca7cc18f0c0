# Each grant on a large key kept a copy of the key in the controllers' memory

Status: current

Found by an independent test of the libraries, by a model (`library_grants_exhaust_controller_memory`).

**Symptom.** 250 grants on a key with 9,750 took each controller from about 60 to 550 MiB or more, and the growth would have continued to about 8 GiB.

**Cause.** Each grant rewrites the key's record of 1.1 MB, and etcd keeps 5,000 entries of its log in memory, whatever their size.

**First attempt.** etcd keeps 200 entries, plus up to 100 since its last compaction. That bounded the growth, but the 250 grants still cost 423 MiB (one run).

**Fix.** The writer also follows a transaction with one empty entry for each 128 KiB, which turns the bound on entries into one on bytes.
The 250 grants then cost the three controllers 51, 64 and 125 MiB (one run).

**Alternatives.** One record for each grant, or a compressed record, would also save the rewriting. Both change the format of the state and of backups, and so need a new cluster version.

**Test.** `TestLargeTransactionCountsAsSeveralRaftEntries`.

**Cost.** The write after a transaction of 128 KiB or more waits for one more commit. A follower that is over 200 entries, or 25 MiB, behind receives a snapshot.
