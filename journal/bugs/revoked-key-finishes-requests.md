# A revoked key finished its open S3 requests

Status: current

Found by an independent test of the guards, by a model (`guards_revoked_key_finishes_s3_writes`).

**Symptom.** 15 s after its revocation, a key sent the bodies of a PutObject and a DeleteObjects that it had opened before, and both were applied. Its download
continued too.

**Cause.** A request kept the key as it was at the authentication, and every later check used that copy.

**Fix.** `AuthorizeKey` reads the key's current version. A request repeats it for each read of its body, each write of a download, each stripe of a copy, and
before each commit.

**Follow-up.** An independent test, by a model, saw an upload get 503 during restarts of the controllers, which clear the cache of keys. A read of the body now
accepts the key's last known version, since the commit checks again. A download does not, because it cannot take its bytes back.

**Test.** `TestS3/revocation`, `TestS3/dropped-key`.

**Cost.** One read of the cache for each step. A download, a copy or a commit fails if its key has left the cache and no controller answers.
