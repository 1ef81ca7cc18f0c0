# Independent test of the S3 and working-copy fixes (0b58b6fa, f2839eac, 4e48b060)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

Each find ran on 10 nodes, showed at least twice, passes its control, and was compared with ddfcc8e. Its note has the cause.

| Find | Class | On ddfcc8e |
|---|---|---|
| client_put_after_inner_restore_deletes_newer_file | loss | passes: a regression |
| client_get_deletes_last_copy_of_renamed_file | loss | passes: a regression |
| s3_late_pyarrow_attempt_is_applied_twice | loss | passes: a regression |
| s3_repetition_in_busy_bucket_is_refused | refusal | passes: a regression |
| s3_proxy_copy_of_repetition_gets_false_conflict | wrong answer | passes: a regression |
| s3_ffmpeg_last_frame_is_lost_behind_nginx | loss | shows |
| client_forced_get_replaces_save_before_scan | loss | shows |
| s3_put_at_paused_gateway_misses_deletion | wrong answer | shows |

## What held

- 45 forked pyarrow jobs with puts, moves, copies between buckets and directory deletions, of 10 B to 30 MB.
- `get -r --force` over 20 hard links.
- 34 random trees, with up to 4 rounds of forced puts and gets, type changes, renames and hard links. No content differed. The refusals that were compared equal those of ddfcc8e.
- 64 runs of `ffmpeg -update 1` without a proxy.

## Changed tests, by reading

- `TestS3/unanswered-expectation` is weaker. A write whose header followed an acknowledged save had to succeed, and now must get 503. The overlapping case is unchanged.
  The fix's rule gives "unavailable" there, but `CancelCall` also fails every repetition with 500, so the client cannot repeat the call.
- `sendAsFFmpeg` keeps its assertions. It now sends `Connection: close`, as ffmpeg does, so its users test only the order of connection numbers.
  The new test of pooled connections is sequential, so neither covers overlapping PUTs in the order of arrival.
- `openWithoutTrash` is as strict for a single `get`. Its tests no longer cover `get -r --force` without a trash (`IsForced` without `IsUnchecked`), which is now another path.
- `testFFmpeg` is at least as strict over HTTP and HTTPS, and adds overwrites. Behind the proxy it skips `-update`, which hides the nginx find.

## Not run

No campaign of node faults under load with a history checker; no HTTPS, bind mounts or unwritable mounts.

## Leads

- A canceled first attempt of pyarrow that waited at a paused gateway is applied after the call's refusal.
- After a pause, a completion's true conflict may become 503 and then 500, instead of 409.
- A request that is read over 50 ms after a pause, while its packets still arrive, has no uncertain period.
- A new, empty disk at a path erases the outer entries before the files are copied to it.
