package node

import "github.com/picoleta/ostraka/internal/replication/wire"

// Access is wire.Access.
type Access = wire.Access

// AccessRead is wire.AccessRead.
const AccessRead = wire.AccessRead
