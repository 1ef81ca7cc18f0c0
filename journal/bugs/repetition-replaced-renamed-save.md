# A repetition replaced another access key's save that its own key had renamed

Status: fixed

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md).

**How it showed.** A gateway was stopped, a colleague stored a file, and the caller's access key renamed its directory. The repetition of a lost attempt replaced that file.

**Cause.** Only the author of the file's last version counted, which was the rename.

**Fix.** The gateway follows its caller's renames back to the save, within the same 2 minutes.

**Test.** `TestRepetitionAfterOrderlyRestarts`.

**Cost.** Such a repetition takes two more reads for each rename. After 16 renames in 2 minutes, or if the save is pruned, it gets 500 for its own file too.

**Script.** `s3_repetition_replaces_save_in_renamed_directory`.
