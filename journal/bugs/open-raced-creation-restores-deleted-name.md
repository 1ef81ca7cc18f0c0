# The close of a raced creation restores a deleted name

Status: open. Found by [an independent test](../tests/appends-to-creations.md), by a model: `mount_raced_creation_returns_after_append_and_unlink`, which is its expected-failure test.

A mount holds a new, empty file open, and another stores that name. The first mount appends to the stored file, and deletes or renames it. The creator's close then stores an empty file under the name. No content is lost.

**Cause.** The second open reaches the stored file through another node. The unlink does not mark the creator's node, whose release finds the name absent.
A read in place of the append showed that before [the fix for such appends](append-to-unpublished-creation-replaced-file.md), which added this trigger.

**Why it is open.** It was found too late to build and test a fix before the release. That fix stays, because the append had replaced the other mount's content.
