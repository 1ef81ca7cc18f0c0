package client

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ErrIncompatible means that this package's release is too old or too new for the cluster. The request was not applied.
var ErrIncompatible error = api.ErrIncompatible

type (
	// Build is the software of a process: its Release, and the range from MinVersion to MaxVersion that it speaks.
	Build = cluster.Build
	// BuildCount is a Build in a Status, with the number of Controllers, Nodes and Gateways that last ran it.
	BuildCount = api.BuildCount
	// WireVersion numbers the encodings of the messages between processes. The cluster version is one of them.
	WireVersion = wire.Version
)
