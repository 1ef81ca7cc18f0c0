# A download of a replaced object got "no such key"

Found by an independent test of the clients, by a model.

**How it showed.** `s3_pruned_read_denies_existing_key`: with a retention of 0, a paused gateway answered 404 for a key that had been overwritten, and never absent.

**Cause.** `ErrVersionPruned` belongs to the class `ErrNotFound`, also for a read that had asked for the current file.

**Fix.** The gateway answers 503, which clients repeat. The Go client's `Get` and `GetRange` open the file again, and then fail as unavailable. An open `File` still returns `ErrVersionPruned`, as documented.

**Tests.** `TestPrunedVersionDoesNotDenyItsKey` and `TestPrunedReadOfACurrentFileIsRepeated`.

**Cost.** None.
