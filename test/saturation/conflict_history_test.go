package saturation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// timedWrite is one call of a writer.
type timedWrite struct {
	description        string
	path               string
	startedAt, endedAt time.Time
	version            uint64
	err                error
}

// writeRandomly saves or deletes one of a few paths. Some calls time out early, which cancels them at their origin.
func writeRandomly(ctx context.Context, allocation *client.Allocation, random *rand.Rand) timedWrite {
	ctx, cancel := context.WithTimeout(ctx, []time.Duration{100 * time.Millisecond, time.Minute, time.Minute, time.Minute}[random.IntN(4)])
	defer cancel()
	w := timedWrite{path: fmt.Sprint("file-", random.IntN(4))}
	size := []int64{0, 100, harness.InlineSize, harness.InlineSize, 300 << 10}[random.IntN(5)]
	content := harness.MakeContent(fmt.Sprint(random.Uint64()), size)
	w.description, w.startedAt = fmt.Sprintf("%s with %d bytes", w.path, size), time.Now()
	if size == 0 {
		result, err := allocation.DeletePrefix(ctx, w.path)
		w.version, w.err = result.Version, err
	} else {
		result, err := allocation.PutBytes(ctx, w.path, content, client.PutOptions{})
		w.version, w.err = result.Version, err
	}
	w.endedAt = time.Now()
	return w
}

// mayLackCommit reports whether the acknowledged write w may have lost its commit to one of the faults that began at faultTimes.
func (w timedWrite) mayLackCommit(faultTimes []time.Time) bool {
	const commitDelay = 250 * time.Millisecond
	return slices.ContainsFunc(faultTimes, func(faultTime time.Time) bool { return faultTime.Sub(w.endedAt).Abs() < commitDelay })
}

// checkConflictHistory requires an overlapping write for each conflict, and no two successes that overlap by more than maxOverlap.
// The exception in docs/guarantees.md applies to the last acknowledged write, if it was next to a fault of 4 members at quorumLosses.
func checkConflictHistory(t *testing.T, writes []timedWrite, quorumLosses []time.Time, maxOverlap time.Duration) {
	counts, longestOverlap := map[string]int{}, time.Duration(0)
	for index, w := range writes {
		switch {
		case errors.Is(w.err, client.ErrConcurrentWrite):
			counts["conflict"]++
			var predecessor timedWrite
			for _, other := range writes {
				if other.err == nil && other.path == w.path && other.endedAt.Before(w.startedAt) && other.endedAt.After(predecessor.endedAt) {
					predecessor = other
				}
			}
			if !predecessor.mayLackCommit(quorumLosses) && !slices.ContainsFunc(writes, func(other timedWrite) bool {
				// A write with an unknown outcome may be decided by the next recovery.
				isPending := errors.Is(other.err, client.ErrOutcomeUnknown) && w.startedAt.Sub(other.endedAt) < 10*time.Second
				return other.path == w.path && other.startedAt.Before(w.endedAt) && (isPending || other.err == nil && other.endedAt.After(w.startedAt))
			}) {
				t.Errorf("false conflict: %+v", w)
			}
		case w.err == nil:
			counts["success"]++
			for _, other := range writes[:index] {
				overlap := min(w.endedAt.Sub(other.startedAt), other.endedAt.Sub(w.startedAt), w.endedAt.Sub(w.startedAt))
				if other.err == nil && other.path == w.path && other.version < w.version {
					if longestOverlap = max(longestOverlap, overlap); overlap > maxOverlap {
						t.Errorf("missed conflict after an overlap of %v:\n%+v\n%+v", overlap, other, w)
					}
				}
			}
		case errors.Is(w.err, client.ErrOutcomeUnknown):
			counts["unknown"]++
		default:
			counts["refused"]++
		}
	}
	t.Logf("results: %v; longest overlap of two successes: %v", counts, longestOverlap)
	require.NotZero(t, counts["conflict"])
}

func (w timedWrite) String() string {
	return fmt.Sprintf("%s from %s to %s: version %d, error %v",
		w.description, w.startedAt.Format(time.StampMicro), w.endedAt.Format(time.StampMicro), w.version, w.err)
}

func TestConflictsMatchOverlapsDuringFaults(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("needs OSTRAKA_LONG_TESTS")
	}
	const faultDuration = 2 * time.Second
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2})
	members := harness.GetMembers(t, harness.CreateAllocation(t, c, "film"))
	var writers sync.WaitGroup
	var mutex sync.Mutex
	var writes []timedWrite
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	for index := range uint64(8) {
		allocation, random := c.NewClient().Allocation("film"), rand.New(rand.NewPCG(index, 0))
		writers.Go(func() {
			for ctx.Err() == nil {
				w := writeRandomly(t.Context(), allocation, random)
				mutex.Lock()
				writes = append(writes, w)
				mutex.Unlock()
				time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond) << (3 + index))))
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 1))
	var quorumLosses []time.Time
	for round := range 42 {
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		gateway := fmt.Sprint("gateway-", random.IntN(2))
		targets := [][]string{members[:3], members[:4], {gateway}, members[:4], members[:3], members, {gateway}}[round%7]
		t.Logf("%s: fault %d on %v", time.Now().Format(time.StampMicro), round%7, targets)
		if len(targets) > 3 {
			quorumLosses = append(quorumLosses, time.Now())
		}
		if round%7 < 4 {
			c.Pause(targets...)
			time.Sleep(faultDuration / 2)
			if round%7 == 3 {
				c.Kill(gateway)
			}
			time.Sleep(faultDuration / 2)
			c.Resume(targets...)
		} else {
			c.Kill(targets...)
			time.Sleep(faultDuration / 2)
		}
		c.Up()
		time.Sleep(faultDuration)
	}
	stopWriters()
	writers.Wait()
	checkConflictHistory(t, writes, quorumLosses, faultDuration/4)
}
