package gc

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
)

const (
	// timelineResolution is the least distance between two observations, apart from the last.
	timelineResolution = 100 * time.Millisecond
	// A timeline underestimates an age by at most 1/ageErrorDivisor, so its length is logarithmic in the age.
	ageErrorDivisor = 8
)

// observation says that all versions up to version were committed by that uptime.
type observation struct {
	version uint64
	uptime  time.Duration
}

// Code implements codec.Value.
func (o *observation) Code(c *codec.Codec) {
	codec.Uint(c, &o.version)
	codec.Int(c, &o.uptime)
}

// timeline gives a lower bound of the age of each version. It ascends in both fields.
type timeline []observation

// getLastVersion returns 0 for an empty timeline.
func (t timeline) getLastVersion() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].version
}

// addObservation returns the timeline with latest. Removing an observation only makes its versions seem younger.
func (t timeline) addObservation(latest observation) timeline {
	if len(t) >= 2 && latest.uptime-t[len(t)-2].uptime < timelineResolution {
		t[len(t)-1] = latest
		return t
	}
	t = append(t, latest)
	kept := t[:1]
	for i := 1; i < len(t); i++ {
		if i == len(t)-1 || t[i+1].uptime-kept[len(kept)-1].uptime > (latest.uptime-t[i+1].uptime)/ageErrorDivisor {
			kept = append(kept, t[i])
		}
	}
	return kept
}

// findVersion returns the highest version that was committed by uptime, or 0.
func (t timeline) findVersion(uptime time.Duration) uint64 {
	if index := slices.IndexFunc(t, func(o observation) bool { return o.uptime > uptime }); index >= 0 {
		t = t[:index]
	}
	return t.getLastVersion()
}
