package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Version numbers the encodings of all messages. A Code method asks codec.Codec.HasVersion before it codes a later field.
type Version = codec.Version

// MinVersion and MaxVersion are the range of versions that this build speaks.
const (
	MinVersion Version = 3
	MaxVersion Version = 4
)

// Release is that of the first entry of CHANGELOG.md, or ends with "-dev" while that entry is "Unreleased".
const Release = "0.2.0"

// GetBuild returns what this process reports of its software.
func GetBuild() cluster.Build {
	return cluster.Build{Release: Release, MinVersion: MinVersion, MaxVersion: MaxVersion}
}
