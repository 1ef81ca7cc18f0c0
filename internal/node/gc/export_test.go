package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// AddStoredUptime makes the next collector on store start with a higher uptime.
func AddStoredUptime(store kv.Store, duration time.Duration) {
	store.Write([]kv.Mutation{{Key: uptimeKey, Value: codec.Encode(&observation{uptime: loadUptime(store) + duration})}})
}
