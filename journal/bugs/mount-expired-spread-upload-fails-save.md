# A suspended mount failed the save of a spread file whose bytes it had

Found by a model.

**How it showed.** `mount_expired_spread_upload_fails_save`: after a pause beyond `--staging-timeout`, the close got `EIO`. Without spreading, the mount staged the content again.

**Cause.** The members of a data allocation do not count an aborted blob as held. So its store failed the confirmation, as in an outage, and never got the result that makes the mount repeat its uploads.

**Fix.** If 7 members answer that they lack a stripe of a blob that is being stored, the write ends at once with "staged data expired before the commit". The owner has not seen it.

**Failed attempt.** Passing on only the result of the store changed nothing, because the store was never evaluated.

**Test.** `TestExpiredUploadIsRepeated/Spread`.
