package server

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/picoleta/ostraka/internal/base/security"
)

// formatVersion covers the data directory and the records in etcd: docs/formats.md.
// Version 2 only adds fields and tables, so the records of version 1 decode unchanged.
const formatVersion = 2

// refuseNewerFormat decodes only the format_version of a JSON record, because the other fields of a newer version may have other types.
func refuseNewerFormat(record []byte) error {
	var stored struct {
		Version int `json:"format_version"`
	}
	if json.Unmarshal(record, &stored) == nil && stored.Version > formatVersion {
		return fmt.Errorf("%w: format_version is %d, and this release reads version %d", security.ErrNewerFormat, stored.Version, formatVersion)
	}
	return nil
}

// checkDirectoryFormat must precede any write to directory, and the start of etcd, whose failure counts as damage.
func checkDirectoryFormat(directory string) error {
	path := filepath.Join(directory, positionsFileName)
	content, _ := os.ReadFile(path) // openPositionFile handles a file that is absent or unreadable.
	stored := (&positionFile{durable: content}).decode()
	if err := cmp.Or(refuseNewerFormat(content), checkStoredVersion(stored.ClusterVersion)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func decodeHeader(value []byte) (decoded header, err error) {
	if err := refuseNewerFormat(value); err != nil {
		return header{}, err
	}
	err = json.Unmarshal(value, &decoded)
	if err == nil && decoded.FormatVersion < 1 {
		err = fmt.Errorf("format_version is %d, expected 1 to %d", decoded.FormatVersion, formatVersion)
	}
	// A lower cluster version may be that of a backup. The next write raises it.
	return decoded, cmp.Or(err, checkStoredVersion(decoded.ClusterVersion))
}
