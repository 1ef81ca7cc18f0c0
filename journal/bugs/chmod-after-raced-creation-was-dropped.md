# A `chmod` after a raced creation changed nothing

Found by a tester of the mount. The last release changed the empty conflict copy instead.

**Symptom.** Within a second of the close of a new, empty file whose name another mount had stored, `chmod` succeeded without effect.

**Cause.** The kernel's cached name still had the dropped node, which accepted the change locally.

**Fix.** A dropped creation without a descriptor returns `errOutdatedNode`, so the kernel looks up the name again. That costs one lookup.

**Test.** `testChmodAfterLateCreation`.

**Script.** `mount_chmod_after_raced_creation_is_dropped`.
