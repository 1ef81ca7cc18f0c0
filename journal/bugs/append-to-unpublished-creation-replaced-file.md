# An append to a file that was only created replaced another append

Found by a tester of the mount. The last release has it too.

**Symptom.** Two processes on each of two mounts created a file, closed it, and appended to it. Of 160 appends, 66 were lost silently with last-writer-wins, and 66 got a false conflict by default.

**Cause.** Only a creation with `O_APPEND` stored the name. An open with `O_APPEND` of an unpublished file continued its edit, whose save replaces the file.

**Fix.** That open stores the name first. If another mount has stored an empty file, the node becomes that file. If that has content, the kernel repeats the open. All 400 appends then succeeded and were stored, in each mode.

**Failed attempts.**

- Adopting any stored file, as a lock does, let the creator's descriptor overwrite unseen content without a conflict.

- Skipping a node that had lost its name still lost 3 of 154 appends.

- Adopting no file refused 4 of 800 opens with `ESTALE`, because a lookup keeps an empty creation beside an empty stored file.

**Test.** `testAppendToCreationKeepsOtherAppend`.

**Cost.** That open waits for a commit, so it needs a quorum, like a creation with `O_APPEND`.

**Script.** `mount_append_to_unpublished_creation_replaces_file`.
