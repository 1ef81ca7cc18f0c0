# Operations that must not share a batch

Status: current

Found by an independent test of the clients and the guards, by a model (`client_acknowledged_put_is_in_no_version`, `client_put_returns_version_zero_that_disables_condition`, `guards_repeated_prefix_delete_hangs_nodes`, `guards_copy_burst_fails_other_buckets`).

**Symptom.** Acknowledged saves were in no version, and a first put could return version 0. A burst of prefix deletions or large copies failed the writes of other allocations.

**Cause.** A batch could write one path twice, which releases the first file at once. Batches were limited by encoded size, which says nothing about the work of a prefix or a copy.

**Fix.** The coordinator defers an operation that writes a path of an earlier one in the batch, unless its condition or a conflict must then fail it. A term learns from its first conflict that the allocation checks them. A prefix operation has its own batch, and a batch has at most 4 operations that share content. The state machine is unchanged.

**Failed attempt.** The first version deferred every such operation. A further test sent 1,000 failing conditional puts a second to one key, whose queue made the whole bucket answer 503 (`core_writes_of_one_path_overload_bucket`).

**Test.** `internal/replication/coordinator/batch_packing_test.go`.

**Cost.** In each batch, one path takes one successful write, and an allocation 4 copies. Beyond 1,024 waiting writes of a path, further ones are refused. The lower throughput was not measured. Coordinators of the previous release still pack as before.

**Open.** On an overloaded machine, 512 concurrent copies of 32,768 extents still failed 2 of 213 saves in another bucket (`guards_copy_burst_fails_other_buckets`).
No further fix was tried. A gateway does not know a copy's extents when it admits the request, so a lower limit would also refuse ordinary parallel copies, and a queue would delay their failure without a quorum beyond 5 s.

The gateway now [queues such copies](../admission.md).
