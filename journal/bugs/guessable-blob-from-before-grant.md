# A read key could fetch earlier content of release 0.1.0

Status: current

**Found by** a model's review of the grants. A [second reading](../second-reading.md) noted that no fix had been tried.

**Symptom.** The blob IDs of release 0.1.0 are consecutive. A modified client could derive that of a file which was replaced before its grant, and fetch its fragments.

**Cause.** `FetchFragments` names only a blob, and no record said which versions use it.

**Fix.** From format 4, the record of a blob with a guessable ID counts the references of superseded files, and has the last superseding version.
A member refuses the blob if those are all references, and that version is not above the key's grant. It judges by its tentative batches too, because a restore makes the blob current again.

**Not for random IDs.** The same rule was measured for every blob. It adds a read, a key and 41 stored bytes to each overwrite of a small file (563 instead of 522 in `BenchmarkPut`), and `TestStoreAccessesOfAPut` fails.
A member that has missed a restore would also refuse ordinary reads until it catches up. It would gain little: whoever knows a random ID could read the blob when they learned it, or has it from someone who could.

**What remains.** Files that were superseded before format 4 are not counted, and stay fetchable until they expire. A modified client with a write key can name any blob in a put.

**Tests.** `TestReaderFetchesNoGuessableBlobFromBeforeItsGrant`, `compareHiddenBlobs` in `TestMachineMatchesModel`, and the mutants `fetch-ignores-grant` and `prune-hides-current-blob`.

**Cost.** That key for each superseded blob of release 0.1.0, and for one in 131,072 others.
