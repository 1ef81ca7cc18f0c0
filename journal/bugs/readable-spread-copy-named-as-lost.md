# A readable copy of a spread file was named as lost

Found by an independent test, by a model: `spread_readable_copy_is_named_as_lost`.

**Cause.** A data allocation keeps each blob as a whole file, and reported its losses by blob. The owner's member named each reference to that blob.

**Fix.** The data members report the lost stripes, and the owner's member compares them with its extents. If files refer to a blob but none covers a lost stripe, the controller omits it, and has the members end its repair. That deletes nothing.
A blob without any reference stays lost, because it may have yet to be published. So does one that a member of the last release reports.

**Tests.** `TestOnlyAFileThatCoversALostStripeOfADataAllocationIsNamed` and `TestBlobWhoseLostStripesNoFileCoversLeavesTheReport`.

**Cost.** The repair ends only once somebody asks for the status, and that first answer still counts the missing fragments.
