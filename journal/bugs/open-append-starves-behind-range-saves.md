# An append starves behind a mount's range saves

Status: open. Found by a model, while it fixed [the same for the Go client's edits](append-starved-behind-editor.md).

**How it shows.** In `mount_append_starves_behind_range_saves`, one mount changes a byte and calls `fsync` in a loop. An append from a mount with a round trip of 200 ms gets `EIO` after its `--timeout`.
The Go client's gets `ErrUnavailable` after 20 s. Neither is applied.

**Cause.** An append is conditional on the version that it extends, and a mount's saves ignore the [queue of appends](appends-starve.md).

**Attempt.** Each save of a stored file took its turn in that queue, as a Go edit does. The append then succeeded, but the editor's `fsync` got `ESTALE`, and its change became a conflict copy.
That is inevitable, because a save that waits for an append has an outdated base. The attempt was dropped: it turns a refusal that can be repeated into another program's conflict, and adds two changes to every save.

**What would fix it.** A save of ranges would have to be rebased over an append, or the members would have to [resolve an append themselves](appends-starve.md). Both change what counts as a conflict.
