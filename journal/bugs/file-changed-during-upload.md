# A file that changed during its upload was stored as a mixture, or stopped the command

Found by an independent test of the clients, by a model (`client_put_stores_mixture_of_two_saves`, `client_growing_file_stops_put_with_usage_error`).

**Symptom.** An overwrite in place gave a stored file with parts of both saves. A growing log stopped `put -r` with exit code 2.

**Cause.** Only the length was checked, and its mismatch counted as a wrong argument.

**Fix.** The file's state is read again before the commit. If it differs, or the file was written within 2 s, the content is hashed again, so a rename during the upload is no failure. `put -r` skips a changed file, and the exit code is 1.

**Tests.** `TestUploadRefusesAMixtureOfTwoSaves`, `TestFileThatChangesDuringItsUploadIsSkipped`.

**Cost.** A second read of files that were just written.

**Limits.** A writer that pauses in mid-save for the whole upload is not visible.
In one run, `put -r` stored `BBAA` beside a writer that had paused after two of four bytes, and the next `put -r` stored `BBBB`.
That breaks no promise: the file had that content for the whole upload, and the manual only excludes one that changes meanwhile.
