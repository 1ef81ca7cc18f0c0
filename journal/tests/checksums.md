# Test of the fixes to S3, MD5, streams and merged working copies (15a7b2db)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Read and exercised: 8f205f57, 3ccbe9b0, 8cd16f77, d2195886, d373db7b, d0b33104, 9995b153. Only read: 46e57816. Not covered: 1a82e68a, 20451427, the product change of 01bef49c apart from one paused gateway.

## Finds

| Script | Class | Summary |
|---|---|---|
| s3_merge_without_links_replaces_save | loss | `rsync -rtu` skips the marker link |
| s3_merge_into_younger_copy_replaces_save | loss | `rsync -au --delete` into a copy that is younger than the source's record |
| s3_copy_within_mount_loses_md5 | wrong answer | `cp` within a mount drops the MD5, and `rclone --checksum` keeps old content |
| s3_forked_pyarrow_job_fails_after_boto3_save | refusal, regression | 4 of 10 jobs fail without a fault |
| s3_power_cut_feigns_merge | refusal, regression | The marker's rename is not synced |
| s3_repetition_after_restart_refuses_own_file | refusal, regression | 500 after an own directory rename, or with retention 0 |
| s3_rolling_restart_fails_sdk_calls | refusal | O35 behind nginx without health checks; a race, with weak controls |

## What held

- No wrong MD5 in 952 checks of a mount (writes, truncation, mappings, holes, `copy_file_range`, appends of two mounts, conflict copies), 8 failed saves, and about 1,300 checks of the Go client's puts, appends and edits.
- 382 pipelines that got SIGINT, SIGTERM or SIGHUP after 0.25 s or more stored nothing (once, twice, while stopped, and as PID 1).
- 23 killed `put -r` commands: `--dry-run` agreed with the repetition, and no deleted file returned.
- 8,000 saves under restarts and kills of gateways gave no wrong read. A paused gateway delayed one repetition by 1.3 s, and others by at most 0.3 s.

## Leads

- As PID 1 of a namespace, `put -` stored a truncated stream in 5 of 785 mixed runs with signals from 5 ms on, and in none from 0.25 s on. The signal probably preceded its handlers, so the kernel discarded it. [A later test](../bugs/open-early-signal-misses-pid-1.md) confirmed that.
- `cp -r` of a working copy, edits, and then `cp -al` before its first command gave false merge conflicts (once).
- By reading: a backup that lists the marker before a command and copies the record after it looks merged; `rsync -a` to exFAT cannot create the link; a restore's later marker hides a following merge.
- Not run: C++ attempts while the cluster version rises, future `Last-Modified`, ffmpeg at a paused gateway, and a balancer that polls `/readyz`.
