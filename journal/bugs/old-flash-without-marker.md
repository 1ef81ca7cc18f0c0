# Flash from before a node had a hard disk kept it from starting

Found by an independent test, by a model: `operator_flash_image_before_bulk_stops_node`. The node exited, and said that its own bulk directory belonged to no store.

**Cause.** Only a marker on the flash named the bulk directory, and the image had none.

**Fix.** Without a marker, the salt in the format file names it. A store without a marker whose bulk directory has segments is old, and is salvaged. **Test:** `TestMainDeviceFromBeforeTheBulkDeviceOwnsItsSegments`.

A hard disk from before the node's last rebuild still stops the node, with the step to take. Its directory has another salt, so nothing tells it from another node's disk.
