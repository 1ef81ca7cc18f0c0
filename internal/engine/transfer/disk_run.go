package transfer

import (
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// stripeRange has the stripes [first, end) of a blob.
type stripeRange struct{ first, end uint32 }

// sequentialExtent is a part of the stripes that a reader is expected to read in sequence.
type sequentialExtent struct {
	history.Extent
	sequence stripeRange
}

func getStripeRange(extent history.Extent) stripeRange {
	return stripeRange{erasure.GetStripeIndex(extent.Offset), erasure.CountStripes(extent.Offset + extent.Length)}
}

// getDiskRun returns the run that has stripe. Runs are aligned in the blob, so that concurrent readers share them.
func (r stripeRange) getDiskRun(stripe uint32) wire.DiskRun {
	aligned := stripe - stripe%wire.MaxDiskRunStripes
	first, end := max(r.first, aligned), min(r.end, aligned+wire.MaxDiskRunStripes)
	if end <= first+1 {
		return wire.DiskRun{}
	}
	return wire.DiskRun{First: first, Count: uint8(end - first)}
}
