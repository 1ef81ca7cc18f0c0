package gc_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/relocation"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

const relocationCapacity = 60 << 20

// relocationFixture has an allocation with the default placement, whose plans ask for all content to leave while isShort is set.
type relocationFixture struct {
	*fixture
	data               cluster.AllocationID
	isShort            bool
	planCount          int
	relocatedPageSizes []int64
}

// coordinatorRouter implements staging.Router with one attempt for each write.
type coordinatorRouter struct{ client *nodetest.Client }

func (r coordinatorRouter) GetCoordinator(allocation cluster.AllocationID) *coordinator.Coordinator {
	return coordinator.NewCoordinator(r.client.Environment, allocation, coordinator.Options{})
}

func (r coordinatorRouter) Commit(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	submission, target := &write.Submission, r.GetCoordinator(write.Allocation)
	submit := func(err error) {
		if err != nil {
			done(history.Result{}, err)
		} else {
			target.Submit(submission, done)
		}
	}
	target.Read(coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}, func(read *coordinator.ReadResult, err error) {
		if submission.Operation.ID = r.client.Environment.IDs.NewID(); err == nil {
			submission.Operation.KnownVersion = read.Answer.Version
		}
		if err != nil || write.Confirm == nil {
			submit(err)
		} else {
			write.Confirm(submission, 5*time.Second, submit)
		}
	})
	return func(error) {}
}

func newRelocationFixture(t *testing.T, format history.Format) *relocationFixture {
	f := &relocationFixture{fixture: newFixtureInFormat(t, format, time.Hour)}
	f.data = f.CreateAllocation()
	relocator := f.NewClient(f.client.Allocation)
	stager := staging.NewStager(relocator.Environment)
	stager.GetClusterVersion = func() wire.Version { return wire.MaxVersion }
	f.Collection = gc.Options{
		CapacityBytes: relocationCapacity,
		PlanLocations: func(request history.PlanRequest, done func(history.Plan, error)) {
			plan := history.Plan{Locations: []history.Location{{ID: f.data, Weight: 1}}, TargetBytes: relocationCapacity}
			if f.planCount++; !request.Placement.MaySpread() {
				plan.ReturningBytes = request.RemoteBytes
			} else if f.isShort {
				plan.IsShortOfSpace, plan.OutgoingBytes = true, request.LocalBytes
			}
			f.Clock.AfterFunc(0, func() { done(plan, nil) })
		},
		Relocate: func(request gc.RelocationRequest, done func(uint64, error)) {
			f.relocatedPageSizes = append(f.relocatedPageSizes, request.Blobs[0].Size)
			started := &relocation.Relocation{
				Environment: relocator.Environment, Stager: stager, Router: coordinatorRouter{relocator}, RelocationRequest: request,
			}
			started.Start(done)
		},
	}
	for _, member := range f.Group.Members {
		f.RestartNodes(member.Node)
	}
	f.RequireConverged(time.Minute)
	return f
}

func makeContent(size int) []byte {
	var content []byte
	for index := 0; len(content) < size; index++ {
		content = fmt.Append(content, index, " ")
	}
	return content[:size]
}

// putLargeFile makes the allocation large.
func (f *relocationFixture) putLargeFile() history.Blob {
	return f.client.PutStaged("large", makeContent(5*erasure.StripeSize), cluster.AllSlots)
}

func (f *relocationFixture) requireRemoteBytes(duration time.Duration, expected int64) {
	f.t.Helper()
	f.Clock.Advance(duration)
	require.Equal(f.t, expected, f.getState().Usage.RemoteBytes)
}

// requireShard reads one shard of the first stripe, as the reader of a range does.
func (f *relocationFixture) requireShard(blob history.Blob, index int) {
	slot, isDone := erasure.GetShardSlot(blob.ID, index), false
	request := coordinator.StripeRequest{Allocation: blob.GetAllocation(f.client.Allocation), Blob: blob.ID, Class: wire.ClassBulk}
	request.Needed.Add(slot)
	coordinator.FetchFileStripe(f.client.Environment, f.client.Allocation, request, func(bySlot *erasure.Fragments, err error) {
		require.NoError(f.t, err)
		expected := makeContent(erasure.StripeSize)[index*erasure.ShardSize:][:erasure.ShardSize]
		isDone = bytes.HasPrefix(bySlot[slot], expected)
	})
	require.True(f.t, f.Clock.AdvanceUntil(100*time.Millisecond, func() bool { return isDone }), "shard %d", index)
}

func TestContentLeavesAGroupThatIsShortOfSpaceAndReturns(t *testing.T) {
	t.Parallel()
	f := newRelocationFixture(t, history.CurrentFormat)
	f.client.Put("a-medium", string(makeContent(history.MinSpreadSize)))
	f.client.Put("a-small", string(makeContent(history.MinSpreadSize-1)))
	f.requireRemoteBytes(time.Minute, 0)
	require.Zero(t, f.planCount, "the allocation is small")
	large := f.putLargeFile()
	f.requireRemoteBytes(time.Minute, 0)
	require.EqualValues(t, 1, f.getState().Spread.LocationCount)

	f.isShort = true
	f.requireRemoteBytes(10*time.Minute, large.Size+history.MinSpreadSize)
	require.Equal(t, []int64{large.Size, history.MinSpreadSize}, f.relocatedPageSizes)
	require.False(t, replica.HasAnyFragment(f.Nodes[1].Store, f.client.Allocation, large.ID))
	require.True(t, f.getState().Relocation.IsShortOfSpace)
	remote := f.client.Read(history.Query{Kind: history.QueryFile, Path: "large"}).Answer.File.Extents[0].Blob
	for index := range cluster.DataCount {
		f.requireShard(large, index)
	}

	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Placement: new(history.PlacementSingle)}})
	f.requireRemoteBytes(2*time.Minute, 0)
	f.requireShard(large, 1)
	f.requireShard(remote, 1)
	require.Equal(t, string(makeContent(history.MinSpreadSize)), f.client.Get("a-medium"))
	require.Equal(t, 5+2, f.countKeys(1, kv.SpaceFragment))
}

func TestNoBlobMovesWhileATargetMemberIsDown(t *testing.T) {
	t.Parallel()
	f := newRelocationFixture(t, history.CurrentFormat)
	large := f.putLargeFile()
	f.KillNodes(responsibleNode + 1)
	f.isShort = true
	f.requireRemoteBytes(2*time.Minute, 0)
	require.Equal(t, 5, f.countKeys(1, kv.SpaceFragment))
	f.RestartNodes(responsibleNode + 1)
	f.requireRemoteBytes(2*time.Minute, large.Size)
}

func TestFullAllocationSpreadsOnlyFromClusterVersion5(t *testing.T) {
	t.Parallel()
	f := newRelocationFixture(t, 4)
	large := f.putLargeFile()
	f.isShort = true
	f.requireRemoteBytes(10*time.Minute, 0)
	require.Zero(t, f.planCount)
	clear(f.ClusterVersions)
	f.requireRemoteBytes(10*time.Minute, large.Size)
}
