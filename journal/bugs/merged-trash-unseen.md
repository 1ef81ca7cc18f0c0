# A command on a subdirectory missed a late write in a merged working copy's trash

Found during [work that was not merged](../unmerged-work.md), by a model.

**How it showed.** A program wrote to a replaced file, and only a command on the root reported that conflict.

**Cause.** A merged working copy leaves its trash in place, and a command at or below it did not look there.

**Fix.** A command also reads the trash of each directory between the root and itself.

**Test.** `TestCommandOnASubdirectorySeesTheTrashOfAMergedWorkingCopy`.

**Cost.** None.
