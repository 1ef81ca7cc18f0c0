package audit

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A name changes only by an adoption. An unknown one is looked up again sooner.
const (
	nameLifetime        = 10 * time.Minute
	unknownNameLifetime = time.Second
)

// CacheNames returns a NativeRecorder.FindAllocationName that calls findName seldom.
func CacheNames(findName func(cluster.AllocationID) string) func(cluster.AllocationID) string {
	type entry struct {
		name      string
		expiresAt time.Time
	}
	var entries sync.Map
	return func(id cluster.AllocationID) string {
		if cached, found := entries.Load(id); found && time.Now().Before(cached.(entry).expiresAt) {
			return cached.(entry).name
		}
		name, lifetime := findName(id), nameLifetime
		if name == "" {
			lifetime = unknownNameLifetime
		}
		entries.Store(id, entry{name, time.Now().Add(lifetime)})
		return name
	}
}
