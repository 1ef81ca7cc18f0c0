// Package client reads and writes files in an Ostraka cluster.
//
// A [Client] talks to the storage nodes directly: it erasure-codes each file
// and coordinates the quorum protocol itself. Open one for the life of the
// process, and take an [Allocation] handle for each allocation name. Both are
// safe for concurrent use, and concurrent writes share batches and syncs.
//
// A write that returns any error but [ErrOutcomeUnknown] was not applied and
// never will be. This also holds when its context is cancelled.
package client
