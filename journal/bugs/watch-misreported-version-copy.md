# `watch` reported a copy of an earlier version as one of the current file

Found by an independent test of snapshots, by a model.

**How it showed.** `snapshot_watch_misreports_copy_of_earlier_version`: a follower copied its own current source, and kept the wrong content.

**Cause.** Both changes are named `copy`, and the event has no source version.

**Fix.** Such a copy is a `put`, so that a follower of the existing manual fetches it.

**Test.** `TestCopyOfAnEarlierVersionIsAPutEvent`.

**Cost.** That follower downloads the file.
