# `log` and `stat` omitted facts

Leads of an independent test of the clients, by a model, without scripts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `AtVersion(pruned).Log` returned no error | Members clamp the start of a log to the retained versions | The client first reads at that version | `TestCluster/LogOfPrunedVersion` |
| `log PATH` showed no rollback | A rollback names batches, not paths | Each rollback is shown | `TestLogOfAPathKeepsRollbacks` |
| `log PATH` showed no change of a symbolic link | Its stored name has a suffix | Both names match | `TestLogOfAPathHasItsSymbolicLink` |
| `stat` showed free quota where saves were refused | It omitted incomplete multipart uploads | `upload bytes`, and `Summary.UploadByteCount` | `TestCluster/WriteDuringAnUpload` |

**Cost.** One read for the log of an earlier version. `log PATH` also shows the rollbacks of other paths.
