# A node started empty on exchanged devices

Found by an independent test, by a model: `operator_exchanged_devices_start_empty_node`. With `--data-dir` and `--bulk-dir` exchanged, the node gave up its vote, rebuilt everything, and left a second store on both devices.

**Cause.** It looked for a store only in the data directory, and for bulk directories only in the other one.

**Fix.** A node without a store exits if its data directory has a bulk directory, or its bulk directory an identity. A node with a store is exempt, so that one which has such remains still starts. **Test:** `TestExchangedDevicesAreRefused`.
