# A save follows an upload by rclone, before rclone has verified that: rclone takes it for a damaged upload, and deletes it

Status: open. [A second reading](../second-reading.md) found the argument below, that no server can prevent it, sound. Found by an independent test, by a model, during [work that was not merged](../unmerged-work.md).
Its expected-failure test is `test/knownbugs/testdata/s3_rclone_deletes_later_save.py`.

**Cause.** rclone 1.73 sends HEAD after its PUT. If the size or the ETag differs, it deletes the key, starts its command again, uploads, and exits with 0.

**Attempts.** A relay in front of a real gateway gave rclone each answer that a server could give once it has recognized that sequence. Each ran once, with rclone's defaults.

| Answer | rclone's requests after its PUT | The later save |
|---|---|---|
| The true ones | HEAD, DELETE, HEAD, PUT, HEAD | Lost |
| The PUT has an `x-amz-version-id` | The same. Its HEAD names no version | Lost |
| The DELETE gets 403, 409 or 412 | HEAD, DELETE, HEAD, PUT, HEAD | Lost |
| The HEAD gets 403, 404, 409 or 412 | HEAD, HEAD, PUT, HEAD | Lost |
| The HEAD describes rclone's upload, and not the current object | HEAD | Kept |

**Argument.** The PUT is answered before the save begins, and the save is acknowledged before the HEAD, so neither write may get a conflict. That leaves the HEAD and the second PUT.

- A HEAD that omits an acknowledged save breaks P4. It cannot be limited to verifications: the next command after an upload with `--s3-no-head` sends the same request, and behind a proxy on the same connection.
- The second PUT has no condition, has a new invocation ID, and follows a HEAD that has shown the save. Those are the requests of a user who runs `rclone copyto` again in order to replace that save.
  A refusal of it would fail sequential writes. rclone also [repeats an upload after a 409](../../docs/s3.md#conflicts), so the refusal would have to last for all of its retries.

A refusal of the DELETE alone would help only with `--retries 1`, and would fail `rclone deletefile` of a key that someone else has just saved.
