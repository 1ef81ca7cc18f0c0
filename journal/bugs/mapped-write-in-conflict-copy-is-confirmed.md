# A mapped write that was only in a conflict copy was confirmed

Found by an independent test, by a model.

**Symptom.** Two processes on one mount wrote through mappings of a file that another machine then saved. One got `ESTALE`. The other's `msync`, unlock, `fsync` and `close` succeeded, although its bytes were only in the conflict copy.

**Cause.** A conflict is reported to the handles that have written, and a mapped write counted for only one. Also, an unlock looked for its lock by the node's ID, which a conflict changes, so it collected no later mapped write.

**Fix.** Each handle that may have made a mapped write gets the conflict, and an unlock finds its lock by the node too. Test: `testEachMappingGetsConflict`.

At first that mark was never cleared, and a tester found that an idle descriptor got `ESTALE` for a later conflict without a mapped write. Each successful save now clears it. Test: `testSavedMappingGetsNoLaterConflict`.

**Cost.** The kernel reports no mapping. So after such a conflict, a process that only has the file open for reading and writing on that mount gets `ESTALE` too, at its `fsync`, exclusive unlock and `close`.

**Scripts.** `mount_mapped_write_in_conflict_copy_is_confirmed`, `mount_idle_descriptor_gets_mapped_writers_conflict`.
