package inventory

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// metadataBytesPerFile approximates the keys and the batch record of a file, which each member stores whole.
const metadataBytesPerFile = 300

// Usage is the committed size of a replica.
type Usage struct {
	FileCount, FileBytes int64
	// RetainedBytes and StoredBytes are those of history.Usage, or -1 while that is not counted.
	RetainedBytes, StoredBytes int64
}

func summarizeUsage(state *history.State) Usage {
	switch {
	case state.Deleted || state.Head.Version == 0:
		return Usage{}
	case state.Usage.IsCounted:
		return Usage{state.FileCount, state.FileBytes, state.Usage.RetainedBytes, state.Usage.StoredBytes}
	default:
		return Usage{state.FileCount, state.FileBytes, -1, -1}
	}
}

// EstimateSlotBytes returns the disk space of the replica once it has every fragment.
func (u Usage) EstimateSlotBytes() int64 {
	contentBytes := u.StoredBytes
	if contentBytes < 0 {
		contentBytes = u.FileBytes
	}
	return contentBytes/cluster.DataCount + u.FileCount*metadataBytesPerFile
}
