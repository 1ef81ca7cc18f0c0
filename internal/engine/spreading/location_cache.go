package spreading

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// locationRefreshInterval spares most reads of a spread allocation the list of its locations.
const locationRefreshInterval = time.Second

// LocationCache has the locations that earlier reads have returned, for an upload that no read of its own precedes.
// It has no entry for an allocation without any. The zero value is empty, and safe for concurrent use.
type LocationCache struct {
	entries     sync.Map // cluster.AllocationID to locationEntry
	shortOwners sync.Map // cluster.AllocationID to nil
}

type locationEntry struct {
	locations []history.Location
	readAt    time.Time
}

// GetLocations also reports whether the next read may omit history.Query.WithLocations.
func (c *LocationCache) GetLocations(owner cluster.AllocationID) (locations []history.Location, isRecent bool) {
	stored, _ := c.entries.Load(owner)
	entry, isFound := stored.(locationEntry)
	return entry.locations, isFound && time.Since(entry.readAt) < locationRefreshInterval
}

// SetLocations records the answer to a query WithLocations.
func (c *LocationCache) SetLocations(owner cluster.AllocationID, locations []history.Location) {
	if len(locations) == 0 {
		c.entries.Delete(owner)
	} else {
		c.entries.Store(owner, locationEntry{locations, time.Now()})
	}
}

// IsShortOfSpace returns history.Result.IsShortOfSpace of the owner's last write, or read of its locations.
func (c *LocationCache) IsShortOfSpace(owner cluster.AllocationID) bool {
	_, isShort := c.shortOwners.Load(owner)
	return isShort
}

// SetShortOfSpace records the result of a write or a read.
func (c *LocationCache) SetShortOfSpace(owner cluster.AllocationID, isShort bool) {
	switch {
	case isShort == c.IsShortOfSpace(owner):
	case isShort:
		c.shortOwners.Store(owner, nil)
	default:
		c.shortOwners.Delete(owner)
	}
}
