// Package server runs a storage node as a process. It connects the
// deterministic packages node and repair to the disk, the network and the controllers.
package server

import (
	"log/slog"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/repair"
)

// Config describes one node process.
type Config struct {
	// Name identifies the node in the cluster. A node that starts with an empty
	// data directory under a known name rejoins as that node.
	Name string
	// DataDirectory is created if it does not exist.
	DataDirectory string
	// BulkDirectory, if set, is an existing directory on a second device, for large fragments.
	BulkDirectory string
	// ListenAddress is the host:port to bind.
	ListenAddress string
	// AdvertiseAddress is the host:port that peers dial. The default is the address that is bound.
	AdvertiseAddress string
	// FailureDomain names what fails together with this node. The default is the host name.
	FailureDomain string
	// Controllers lists the host:port of each controller.
	Controllers []string
	// JoinToken authenticates the cluster and the node to each other.
	JoinToken string
	// CapacityBytes, if positive, limits the size of the store, or of its part in BulkDirectory. The default is the size of the filesystem.
	CapacityBytes int64
	// MemoryBytes, if positive, is the node's share of the machine's memory, from which it sizes its caches.
	MemoryBytes int64
	Collection  gc.Timeouts
	Repair      repair.Options
	// Monitor, if set, serves the process's metrics and readiness.
	Monitor *monitoring.Monitor
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}
