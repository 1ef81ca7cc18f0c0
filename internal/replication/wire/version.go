package wire

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Version numbers the encodings of all messages. A Code method asks codec.Codec.HasVersion before it codes a later field.
type Version = codec.Version

// MinVersion and MaxVersion are the range of versions that this build speaks.
const (
	MinVersion Version = 4
	MaxVersion Version = 5
)

// Release is that of the first entry of CHANGELOG.md, or ends with "-dev" while that entry is "Unreleased".
const Release = "0.3.0-dev"

// GetMinClientVersion returns the lowest wire version that a client needs under clusterVersion.
// Clients coordinate, and one below version 5 can neither parse nor recover the batches of format 5.
func GetMinClientVersion(clusterVersion Version) Version {
	if clusterVersion >= 5 {
		return 5
	}
	return MinVersion
}

// CheckClientVersion refuses a connection of version under clusterVersion. The error wraps ErrPermission, which no release retries.
func CheckClientVersion(version, clusterVersion Version) error {
	if minVersion := GetMinClientVersion(clusterVersion); version < minVersion {
		return fmt.Errorf("%w: this client has wire version %d, and cluster version %d needs at least %d: upgrade the client",
			ErrPermission, version, clusterVersion, minVersion)
	}
	return nil
}

// GetBuild returns what this process reports of its software.
func GetBuild() cluster.Build {
	return cluster.Build{Release: Release, MinVersion: MinVersion, MaxVersion: MaxVersion}
}
