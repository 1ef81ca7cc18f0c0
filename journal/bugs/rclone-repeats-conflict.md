# rclone repeats an upload after a conflict, and replaces the other save

Status: open; three attempts failed

Found by a model's test of the S3 clients (`s3_rclone_repeats_conflicting_upload`).

**Symptom.** An upload that overlaps another save gets 409. rclone 1.73 sends it again, replaces that save, and exits with 0.

**Cause.** rclone runs its whole command up to 3 times (`cmd.Run`), unless an error is marked as fatal or as not to be repeated. Its S3 backend marks only an error of CreateBucket so.
The repetition begins after the other save was acknowledged, and so is a valid write.

**Failed attempts.** A proxy in front of a gateway stored the other save, and answered rclone's first PUT itself.

| Attempt | Result |
|---|---|
| Another answer: 12 further pairs of status and code, from 400 to 507, or a closed connection | Each time, rclone repeated the upload and exited with 0 |
| Refusing the key again on the connection that got the 409 | It kept the save in 10 of 10 copies of one file, and in 0 of 10 copies of 41 files, whose repetition took another connection |
| Refusing the key again on every connection | It kept the save, and also refused a new command. That command's PUT differed from the repetition only in its date, signature and random invocation ID |

So a refusal that covers the repetition also refuses a write that overlaps nothing, such as the user's deliberate one. No expiry separates the two, because the repetition follows
the rest of the command, which can take hours. It may also reach another gateway.

**Test.** The script is an expected failure. With `--retries 1`, rclone fails and the save stays.

**restic.** It names each object but `config` by its content's hash, so only two `restic init` can write different bytes to one key. A model ran two at once
(`s3_restic_repeats_conflicting_initialization`, an expected failure). Their uploads of `config` got 200, 409 and 200, both commands succeeded, and `restic snapshots` then called the config or key damaged.
The attempts above were not repeated with restic. The argument holds for it too: it sends no invocation ID, so its repetition equals a new write.
