package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// FindIdleUpload returns the change that aborts an upload which has not changed above version, unless it changes first.
func FindIdleUpload(reader kv.Reader, allocation cluster.AllocationID, version uint64) (Change, bool) {
	keys := keyBuilder{allocation}
	for key, value := range kv.ScanPrefix(reader, keys.makeUploadPrefix("")) {
		path, upload := parseUploadKey(key)
		marksOpenUpload := isConflictMarker(upload) && reader.Get(keys.makeUploadKey(path, toggleMarkerBit(upload))) != nil
		if decodeUploadRecord(value).version <= version && !marksOpenUpload {
			return Change{Kind: ChangeAbortUpload, Path: path, Upload: upload, Version: version}, true
		}
	}
	return Change{}, false
}
