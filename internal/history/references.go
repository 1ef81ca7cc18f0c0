package history

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/kv"
)

// GetSupersededExtents returns the extents of the file that write retains as an earlier version, or nil for any other write.
func GetSupersededExtents(write kv.Mutation) []Extent {
	if write.Value == nil || kv.Space(write.Key[0]) != kv.SpaceOld || write.Key[kv.PrefixLength] != tagOldFile {
		return nil
	}
	return decodeFile(write.Value).Extents
}

// IsBlobShared reports whether more than one extent refers to blob.
func IsBlobShared(reader kv.Reader, allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	var record blobRecord
	if value := reader.Get(keyBuilder{allocation}.makeBlobKey(blob)); value != nil {
		decodeStored(value, &record)
	}
	return record.referenceCount > 1
}
