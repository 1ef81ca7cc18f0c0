# A rebuild filled a small flash device, and the node hung

Found by an independent test, by a model: `operator_rebuild_fills_flash_and_hangs_node`. With 32 MiB of flash, the log waited for space for good, beside an empty hard disk.

**Cause.** A migration ends with a checkpoint, which waits for the log, so the log must never fill the flash. But the space level omitted the writes that the log had yet to commit, and one step of a rebuild could be as large as the reserve.

**Fix.** Beside a bulk device, a write counts against the flash from its start. A step of a rebuild takes at most half of the store's write budget, and is refused if it no longer fits.
**Tests:** `TestUnsyncedWritesTakeSpaceOfTheMainDevice` and `TestRebuildWritesNoMoreAtOnceThanTheStoreHasRoomFor`.

**Not built.** Moving whole segments without a checkpoint would also free flash that is full already, but a crash would then leave one segment on both devices. A node that an earlier release has left in that state needs a little space freed.

**Cost.** A frame counts twice between its write and its sync, so nearly full flash slows saves a few MiB earlier.
