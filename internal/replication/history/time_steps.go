package history

import (
	"slices"
	"sort"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// timeStep is a batch with a verified time that moved State.Time back.
type timeStep struct {
	version uint64
	time    int64
}

// timeSteps ascends by version. Between two of them State.Time does not decrease, which a binary search needs.
type timeSteps []timeStep

// Code implements codec.Value.
func (s *timeSteps) Code(c *codec.Codec) {
	codec.Slice(c, (*[]timeStep)(s), func(step *timeStep, c *codec.Codec) {
		codec.Uint(c, &step.version)
		codec.Int(c, &step.time)
	})
}

// loadTimeSteps returns the steps above horizon.
func loadTimeSteps(reader kv.Reader, keys keyBuilder, horizon uint64) (steps timeSteps) {
	if value := reader.Get(keys.makeTimeStepsKey()); value != nil {
		decodeStored(value, &steps)
	}
	return slices.DeleteFunc(steps, func(step timeStep) bool { return step.version <= horizon })
}

// advanceTime sets State.Time, which is the time of everything that batch changes.
func (a *applier) advanceTime(batch *SealedBatch) {
	if batch.Time >= a.state.Time {
		a.state.Time = batch.Time
		return
	}
	// The unsigned difference cannot overflow.
	lag := uint64(a.state.Time - batch.Time)
	// Each member collects the keys of a deleted allocation at its own pace, so reading the steps would make the digests differ.
	if batch.IsTimeVerified && !a.state.Deleted && lag > uint64(maxVerifiedClockSkew) {
		steps := append(loadTimeSteps(a.effects.Writes, a.keys, a.state.Horizon), timeStep{version: a.version, time: batch.Time})
		steps = steps[max(0, len(steps)-maxTimeSteps):]
		a.setValue(a.keys.makeTimeStepsKey(), codec.Encode(&steps))
		a.state.Time = batch.Time
	} else if lag > uint64(maxClockSkew) {
		a.state.Time = batch.Time
	}
}

// FindVersionAtTime returns the last version whose State.Time is at most unixNanoseconds.
// Where a batch without a verified time made that time step back, it returns one such version, which need not be the last.
// If that version is below the horizon, it returns the horizon and StatusVersionPruned.
func FindVersionAtTime(reader kv.Reader, allocation cluster.AllocationID, state *State, unixNanoseconds int64) (uint64, Status) {
	lowest, highest := state.Horizon, state.Head.Version
	for _, step := range slices.Backward(loadTimeSteps(reader, keyBuilder{allocation}, state.Horizon)) {
		if step.time <= unixNanoseconds {
			lowest = step.version
			break
		}
		highest = step.version - 1
	}
	if lowest == state.Horizon && state.Horizon > 0 && unixNanoseconds < state.HorizonTime {
		return state.Horizon, StatusVersionPruned
	}
	count := sort.Search(int(highest-lowest), func(offset int) bool {
		return mustLoadRecord(reader, allocation, lowest+1+uint64(offset)).Time > unixNanoseconds
	})
	return lowest + uint64(count), StatusOK
}
