# A recovery or verification could not end

Found by an independent test of the recovery, by a model.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `recovery_never_ends_with_many_revoked_keys` | 52,000 revocations were one transaction, above etcd's limit. | Revocations and confirmations take as many transactions as they need. | `TestRevocationsAreMergedInTransactionsOfBoundedSize` |
| `recovery_restart_deadlocks_after_unmounted_disks` | 7 intact disks had replaced certificates. Their joins counted as empty disks, and waited for the verification that needed them. | A store whose certificate this state has replaced has seen no later map, and so verifies it. | `TestStoresWithReplacedCertificatesVerifyTheState` |

**Cost.** A join has one more optional field. A witness is still one request of at most 16 MiB.
