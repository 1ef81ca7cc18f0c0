# A spread file shares only the intact stripes of a damaged one: the status names it as lost

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/spread_readable_copy_is_named_as_lost.py`.

- **Class:** wrong answer (the rest of `core_readable_copy_is_named_as_lost`). **Promises:** O14, O18.
- **Cause:** a data allocation keeps each blob as a whole file, and reports its losses by path. `addFilesOfLostBlobs` (internal/node/server/lost_blobs.go) then names each reference of the owner to that blob.
- **Fix idea:** report the lost stripes with each blob, and let the owner's member compare them with its extents. A blob that no file covers there must then leave the status healthy.
