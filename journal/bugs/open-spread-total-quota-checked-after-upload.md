# A large file exceeds the total quota: it is refused only after its upload

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_total_quota_checked_after_upload.py`.

- **Class:** other promise. **Promises:** M10 (docs/limits.md says "its quotas"), Q1.
- **Trigger:** plain use, with any placement. A put of 64 MiB or more, with a declared size, past `--total-quota`.
- **Observed:** the whole file is staged on the nodes, and then refused. So one put can take any amount of space and time beyond the quota. The error also advises to raise `--quota`, which is not set. 2 of 2 runs. With `--quota`, nothing is sent.
- **Cause:** `checkQuota` (client/quota.go) and `Store.StageContent` (internal/engine/content/store.go) read only `Settings.QuotaBytes`.
- **Fix:** also compare `Usage.GetTotalBytes()` plus the size with `TotalQuotaBytes`, and name the quota that applies in the error.
