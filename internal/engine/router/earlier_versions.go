package router

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// versionSample is a version that was known to be decided at an elapsed time.
type versionSample struct {
	version uint64
	knownAt time.Duration
}

// versionSamples has the last sample, and then two earlier ones that are at least idlePeriod apart.
type versionSamples struct {
	mutex   sync.Mutex
	samples [3]versionSample
}

func (s *versionSamples) addSample(sample versionSample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.samples[0].knownAt-s.samples[1].knownAt >= idlePeriod {
		s.samples[1], s.samples[2] = s.samples[0], s.samples[1]
	}
	s.samples[0] = sample
}

func (s *versionSamples) findVersionBefore(instant time.Duration) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sample := range s.samples {
		if sample.knownAt < instant {
			return sample.version
		}
	}
	return 0
}

// GetVersionKnownBefore returns a version that was decided before the elapsed time instant. Later ones may have been too.
func (r *Router) GetVersionKnownBefore(allocation cluster.AllocationID, instant time.Duration) uint64 {
	return r.coordinators.getEntry(allocation).knownVersions.findVersionBefore(instant)
}

// CanOnlyForward reports whether this process is a gateway to which too few of the allocation's members respond for a read.
func (r *Router) CanOnlyForward(allocation cluster.AllocationID) bool {
	group := r.env.Directory.GetGroup(allocation.Group)
	return group != nil && !r.isGoClient() && wire.CountResponsiveMembers(r.env.Transport, group) < cluster.DataCount
}
