# The total quota was checked only after the upload

Found by an independent test, by a model: `spread_total_quota_checked_after_upload`.

- **Class:** other promise. **Promises:** a put past a quota is refused before its upload (docs/limits.md says "its quotas"), and saves fail at the total quota.
- **Trigger:** plain use, with any placement. A put of 64 MiB or more, with a declared size, past `--total-quota`.
- **Observed:** the whole file is staged on the nodes, and then refused. So one put can take any amount of space and time beyond the quota. The error also advises to raise `--quota`, which is not set. 2 of 2 runs. With `--quota`, nothing is sent.
- **Cause:** `checkQuota` (client/quota.go) and `Store.StageContent` (internal/engine/content/store.go) read only `Settings.QuotaBytes`.

**Fix.** The check before a long upload covers both quotas, and its error names the one that applies.

**Test.** `testQuotaBeforeUpload`.

**Cost.** None. A mount still learns of the total quota at the commit, because a file's size includes holes and shared content, which that quota does not count.
