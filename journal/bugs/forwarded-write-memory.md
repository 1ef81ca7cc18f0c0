# A malformed forwarded write took 90 times its size

Status: current

Found by an independent test of the guards, by a model (`guards_forwarded_write_exhausts_memory`).

**Symptom.** A request of 16 MiB from a key without a grant raised the memory of a node or gateway by 1,430 MiB.

**Cause.** Each empty payload became a slice header, and the request was decoded before the grant was checked. Changes, conditions and attributes were bounded only by their encoded size.

**Fix.** The grant is checked first. Each list of an operation or batch is refused at its count, with the limit that its validation already had. The growth is now 24 MiB.

**Test.** `TestMalformedWriteIsRefusedWithinItsOwnSize`.

**Cost.** None for valid requests.
