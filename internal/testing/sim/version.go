package sim

import "github.com/picoleta/ostraka/internal/replication/wire"

// GetWireVersion implements node.Sender.
func (*process) GetWireVersion() wire.Version { return wire.MaxVersion }
