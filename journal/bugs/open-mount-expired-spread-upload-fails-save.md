# A mount is suspended for over an hour while it writes to a spread allocation: the save fails; up to 64 MiB are in `unsaved/`

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_expired_spread_upload_fails_save.py`.

Class: refusal. Promise: MT12. Trigger: a mount is suspended or cut off beyond `--staging-timeout` (1 h) while it writes a file of a spread allocation.

Got: `EIO` after the mount's timeout; up to 64 MiB are in `unsaved/`. Control (not spread): the content is staged again, and the save succeeds.

Cause: `storeRemoteBlobs` (internal/engine/staging/remote_content.go) reports absent fragments as an outage of the data group, not as `engine.ErrContentExpired`, so `saveEdit` does not call `RepeatUploads`.
