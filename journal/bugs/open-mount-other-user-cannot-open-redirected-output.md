# A process opens a file that has another user's unsaved writes, as through `/dev/stdout`: it gets `ESTALE`

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_other_user_cannot_open_redirected_output.py`.

Class: refusal (minor). **A regression: ddfcc8e passes.** Promise: MT6, and docs/mount.md ("With `O_TRUNC` the later close is a conflict").

Trigger: `script >log` on the mount. After some output, the script runs a command as another user, as with sudo or in a container's entry point, which writes to `/dev/stdout` or `/dev/stderr` with `O_TRUNC`.

Got: the open fails with `ESTALE`, and that output is stored nowhere.

Cause, by reading: the first open gets `errOutdatedNode` so that its repetition gets another node, but through /proc/self/fd it reaches the same one. `isEditedByOtherUser` (internal/mount/edit.go) then refuses it.

Idea: state it in the doc's sentence on files that are opened without their name.
