package cluster

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// Build identifies the software of a process.
type Build struct {
	Release string `json:"release"`
	// MinVersion and MaxVersion are the wire versions that it speaks, and the cluster versions under which it runs.
	MinVersion codec.Version `json:"min_wire_version"`
	MaxVersion codec.Version `json:"max_wire_version"`
}

// Supports reports whether version is in the build's range.
func (b Build) Supports(version codec.Version) bool {
	return b.MinVersion <= version && version <= b.MaxVersion
}

// HasCommonVersion reports whether the two builds can exchange messages.
func (b Build) HasCommonVersion(other Build) bool {
	return b.Supports(min(b.MaxVersion, other.MaxVersion)) && other.Supports(min(b.MaxVersion, other.MaxVersion))
}

func (b Build) String() string {
	if b == (Build{}) {
		return "unknown"
	}
	if b.MinVersion == b.MaxVersion {
		return fmt.Sprintf("%s (wire version %d)", b.Release, b.MaxVersion)
	}
	return fmt.Sprintf("%s (wire versions %d to %d)", b.Release, b.MinVersion, b.MaxVersion)
}
