package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Usage counts the bytes of content, before erasure coding.
type Usage struct {
	// StoredBytes covers each blob in the allocation's own group once, however many files, versions and parts share it.
	StoredBytes int64
	// RemoteBytes is StoredBytes for the blobs in data allocations.
	RemoteBytes int64
	// RetainedBytes is the sum of the sizes of the earlier versions.
	RetainedBytes int64
	// IsCounted is false while the counts omit what batches before format 3 have stored. They may then be negative.
	IsCounted bool
}

// Code implements codec.Value.
func (u *Usage) Code(c *codec.Codec) {
	codec.Int(c, &u.StoredBytes)
	codec.Int(c, &u.RemoteBytes)
	codec.Int(c, &u.RetainedBytes)
	c.Bool(&u.IsCounted)
}

// GetTotalBytes covers current files, earlier versions, snapshots and the parts of incomplete uploads.
func (u Usage) GetTotalBytes() int64 { return u.StoredBytes + u.RemoteBytes }

// exceedsTotalQuota is false for an operation that adds no content, such as a deletion, a copy or the correction of the counts.
func (a *applier) exceedsTotalQuota(initial Usage) bool {
	quota := a.state.Settings.TotalQuotaBytes
	totalBytes := a.state.Usage.GetTotalBytes()
	return quota != 0 && initial.IsCounted && totalBytes > initial.GetTotalBytes() && totalBytes+int64(a.state.ExtentListBytes) > quota
}

// maxUncountedExtents is the length up to which the extent list of an earlier version counts as ordinary metadata.
const maxUncountedExtents = 64

// measureExtentList returns the share of an earlier version in State.ExtentListBytes.
// Each member stores its whole list, but only one of cluster.DataCount parts of content.
func (a *applier) measureExtentList(file *File) uint64 {
	if !a.hasFormat(4) || len(file.Extents) <= maxUncountedExtents {
		return 0
	}
	return cluster.DataCount * uint64(len(encodeFile(file)))
}

// countBlob adds blob to the usage with sign, which is 1 or -1.
func (a *applier) countBlob(blob Blob, sign int64) {
	switch {
	case a.isLegacy():
	case blob.IsRemote():
		a.state.Usage.RemoteBytes += sign * blob.Size
	default:
		a.state.Usage.StoredBytes += sign * blob.Size
	}
}

func (a *applier) countRetainedBytes(difference int64) {
	if !a.isLegacy() {
		a.state.Usage.RetainedBytes += difference
	}
}

// applyCorrectUsage applies only the first correction, and from format 4 the first that was computed from counts which include that one.
// From the first batch of format 3 on, the error of the counts changes only by a correction.
func (a *applier) applyCorrectUsage(change *Change) Status {
	usage := &a.state.Usage
	isRecount := a.hasFormat(4) && usage.IsCounted && change.Usage.IsCounted && !a.state.IsRecounted
	if !usage.IsCounted || isRecount {
		usage.StoredBytes += change.Usage.StoredBytes
		usage.RetainedBytes += change.Usage.RetainedBytes
		usage.IsCounted, a.state.IsRecounted = true, isRecount
	}
	return StatusOK
}

// ComputeUsageCorrection returns what the usage in state omits. state must be of format 3. It reads all references of the allocation.
func ComputeUsageCorrection(reader kv.Reader, allocation cluster.AllocationID, state *State) Usage {
	correction := Usage{StoredBytes: -state.Usage.StoredBytes, RetainedBytes: -state.Usage.RetainedBytes}
	isCounted := map[cluster.UniqueID]bool{}
	for reference := range ScanReferences(reader, allocation, nil) {
		if reference.Kind == ReferenceSuperseded {
			correction.RetainedBytes += reference.Size
		}
		for _, extent := range reference.Extents {
			if !isCounted[extent.Blob.ID] {
				isCounted[extent.Blob.ID] = true
				correction.StoredBytes += extent.Blob.Size
			}
		}
	}
	return correction
}
