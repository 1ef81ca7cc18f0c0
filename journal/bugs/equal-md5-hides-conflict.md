# Content with an equal MD5 hid the conflict of a copy or a batch

Status: superseded by [conflict-rule.md](../conflict-rule.md)

Known from reading the [fix for puts](hidden-conflicts.md), and then reproduced by the test below.

**Symptom.** A copy, a rename, a batch or a Go client's multipart upload could replace an overlapping save without an error, if both had one MD5 and different bytes.

**Cause.** The members take an equal size and ETag for equal content. Only a single put compared bytes.

**Fix.** A write that is older than 25 ms traces the content of each path that it sets without a condition. If a newer file there has the same ETag, it compares the
bytes. A completion does so if the file is not older than its upload.

**Alternatives.** A strong digest or a stricter rule in the state machine would be exact. Clients of the earlier release coordinate and parse batches, so one release must
read it before the next may write it. A deletion before each write forces the members' check, but makes equal saves conflict, and doubles the changes in the log.

**Test.** `TestS3/colliding-writes`.

**Cost.** One read for each slow copy, rename or restore, and for each completion by a Go client. A slow batch reads the state and, if any file has changed meanwhile, each of its paths without a condition.

**Open.** A colliding save still goes unseen by a write of under 25 ms, during the commit itself, and by a rename or restore of a prefix (`TestKnownBugEqualMD5HidesConflictFromMembers`).

**A later attempt.** A deletion before each put was built. The members then report the collision, but overlapping saves of equal bytes conflict too (`TestConflictCheckCoversWholeWrite/equal-md5` fails), which breaks a promise in plain use.
A comparison and a repetition after each conflict would restore that. But every put would still count twice towards the limit of changes, and be logged as a deletion. It was not kept.

Format 2 has no other means. Its members compare only the size, the ETag and the attributes. The ETag must be the MD5, and a digest as an attribute would be visible to clients of the released version, and absent from their files.
A condition needs the path's version from before the write, and so a read before every put. A change of a prefix can name no file at all.
