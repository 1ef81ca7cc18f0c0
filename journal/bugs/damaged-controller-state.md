# A controller voted and answered with a damaged database or log

Found by independent tests of the recovery and of the libraries, by models.

| Script | How it showed | Cause |
|---|---|---|
| `recovery_damaged_controller_database_misdirects_writes` | One flipped bit sent acknowledged writes to another ID. | Neither bbolt nor the records have checksums. |
| `recovery_damaged_controller_record_never_rejoins` | It exited at every start. | Only a failure of etcd itself counted as damage. |
| `library_truncated_controller_log_votes` | It elected a stale controller, and keys were lost. | etcd takes a damaged length for a torn write, and drops the rest of the log. |

**Fix.** Each commit ends the header with the XOR of the hashes of all records. The mirror, a backup, a restore and a sole survivor verify it.
On a mismatch or an undecodable record, the controller restarts its member and rejoins. That verdict is not stored, so one bad replicated record cannot disable all three for good.
Before etcd starts, the log's last index is compared with the stored applied index.

Comparing digests with the peers was rejected: it proves nothing while they are down, and cannot tell which of two is damaged.

**Tests.** `TestControllerWithADamagedRecordRejoins`, `TestControllerWithATruncatedRaftLogElectsNobody`.

**Cost.** One hash in memory for each record, and further reads of the log at each start. A leader of an earlier release drops the checksum, and the state is then unchecked.

**What remains.** Damage in the entries of the last quarter second before a crash still looks like a torn write (`TestKnownBugDamageAfterTheStoredRaftIndexIsATornWrite`).
No fix was tried: it would take a second sync, of the index, before each acknowledgement of Raft.

**A regression of this fix**, found by an independent test of it, by a model. `recovery_damaged_leader_spreads_its_database`: a running leader sent its damaged file as a snapshot, and the intact receiver rejoined in a loop.
The receiver now has the sender check its database first, which costs one scan for each snapshot. A damaged sender hands over the leadership, and rejoins once both others vote;
leaving at once would end the quorum beside a learner. The test is `TestDamagedLeaderSendsNoSnapshot`.
