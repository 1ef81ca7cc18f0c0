package pinned

// Selector names a version of an allocation. The zero value is the latest one.
type Selector struct {
	// Snapshot, unless empty, is the name of a snapshot.
	Snapshot string
	// Version may be nil.
	Version *uint64
}
