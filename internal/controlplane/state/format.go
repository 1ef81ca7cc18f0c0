package state

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/security"
)

// FormatVersion covers the data directory and the records in etcd: docs/formats.md.
// Each version only adds fields and tables, so earlier records decode unchanged.
const FormatVersion = 3

// RefuseNewerFormat decodes only the format_version of a JSON record, because the other fields of a newer version may have other types.
func RefuseNewerFormat(record []byte) error {
	var stored struct {
		Version int `json:"format_version"`
	}
	if json.Unmarshal(record, &stored) == nil && stored.Version > FormatVersion {
		return fmt.Errorf("%w: format_version is %d, and this release reads version %d", security.ErrNewerFormat, stored.Version, FormatVersion)
	}
	return nil
}

func decodeHeader(value []byte) (decoded Header, err error) {
	if err := RefuseNewerFormat(value); err != nil {
		return Header{}, err
	}
	err = json.Unmarshal(value, &decoded)
	if err == nil && decoded.FormatVersion < 1 {
		err = fmt.Errorf("format_version is %d, expected 1 to %d", decoded.FormatVersion, FormatVersion)
	}
	// A lower cluster version may be that of a backup. The next write raises it.
	return decoded, cmp.Or(err, CheckStoredVersion(decoded.ClusterVersion))
}
