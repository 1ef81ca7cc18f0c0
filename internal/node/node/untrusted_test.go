package node_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// A client with a write grant can ruin its own allocation. These tests show
// that it cannot stop a node, exhaust its memory or harm another allocation.

// requestGenerator makes requests that follow no protocol, but are plausible enough to pass the first checks.
type requestGenerator struct {
	*rand.Rand
	allocation cluster.AllocationID
	ballot     cluster.Ballot
	// committed and head are those of the receiver.
	committed, head history.Head
}

func drawElement[T any](g *requestGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawID has few values, so that blobs, uploads and operations share IDs.
func (g *requestGenerator) drawID() cluster.UniqueID {
	return cluster.UniqueID{Origin: 1, Sequence: g.Uint64N(6)}
}

func (g *requestGenerator) drawVersion() uint64 {
	return drawElement(g, 0, g.committed.Version, g.head.Version, g.head.Version+1, g.Uint64N(g.head.Version+2), math.MaxUint64)
}

func (g *requestGenerator) drawHead() history.Head {
	return drawElement(g, g.head, g.head, g.head, g.committed, history.Head{Version: g.drawVersion()})
}

func (g *requestGenerator) drawPath() string { return drawElement(g, "a", "a/b", "a\x00", "\xff") }

func (g *requestGenerator) drawChange() history.Change {
	change := history.Change{
		Kind: drawElement(g, history.ChangePut, history.ChangeKind(1+g.IntN(int(history.ChangePrune)))),
		Path: g.drawPath(), Source: g.drawPath(), Version: g.drawVersion(), Upload: g.drawID(), Blob: g.drawID(),
		WorkLimit: g.Uint32() >> g.IntN(33), PartNumber: 1, Parts: []history.CompletedPart{{Number: 1}},
		Offset: drawElement[int64](g, 0, 1, math.MaxInt64), Length: drawElement[int64](g, history.ToEnd, 1, math.MaxInt64),
		Content: history.Content{Size: g.Int64N(20), Inline: g.drawID()},
	}
	if g.IntN(3) == 0 {
		change.Content.Size = drawElement[int64](g, 1, 19, 3*erasure.StripeSize, history.MaxFileSize)
		change.Content.Staged = []history.Blob{{ID: g.drawID(), Size: change.Content.Size}}
	}
	if g.IntN(1000) == 0 {
		change.Kind = history.ChangeDeleteAllocation
	}
	return change
}

func (g *requestGenerator) drawAccept() *wire.Accept {
	accept := &wire.Accept{Allocation: g.allocation, Ballot: g.ballot, Decided: g.drawHead(), Recovery: g.IntN(2) == 0}
	parent := g.drawHead()
	for range g.IntN(4) {
		batch := history.Batch{Version: parent.Version + 1, Parent: parent.Hash, ID: g.drawID(), Ballot: g.ballot, Time: int64(g.Uint64())}
		for range g.IntN(3) {
			operation := history.Operation{
				ID: drawElement(g, g.drawID(), cluster.UniqueID{Origin: g.Uint64()}), KnownVersion: g.drawVersion(), BaseVersion: g.drawVersion(),
			}
			for range 1 + g.IntN(3) {
				operation.Changes = append(operation.Changes, g.drawChange())
			}
			batch.Operations = append(batch.Operations, operation)
		}
		sealed := batch.Seal()
		payload := makePayload(sealed)
		if g.IntN(4) == 0 {
			payload.WithoutFragments, payload.Fragments = true, nil
		}
		accept.Batches, parent = append(accept.Batches, payload), sealed.GetHead()
	}
	accept.Certified = drawElement(g, parent.Version, parent.Version, g.drawVersion())
	return accept
}

// makePayload returns batch with the fragments of slot 0.
func makePayload(batch *history.SealedBatch) wire.BatchPayload {
	payload := wire.BatchPayload{Encoded: batch.Encoded}
	for _, blob := range batch.InlineBlobs {
		payload.Fragments = append(payload.Fragments, erasure.Encode(blob.ID, 0, make([]byte, blob.Size))[0])
	}
	return payload
}

func (g *requestGenerator) drawRequest() wire.Request {
	address := wire.FragmentAddress{
		Blob: g.drawID(), Stripe: drawElement[uint32](g, 0, 0, 1, math.MaxUint32), Slot: drawElement[cluster.Slot](g, 0, 0, 9, 255),
	}
	switch g.IntN(16) {
	case 0:
		g.ballot.Counter++
		return &wire.Prepare{Allocation: g.allocation, Ballot: g.ballot}
	case 1:
		return &wire.Certify{Allocation: g.allocation, Ballot: g.ballot, Head: g.drawHead()}
	case 2, 3:
		return &wire.Commit{Allocation: g.allocation, Decided: g.drawHead(), Missed: cluster.SlotSet(g.Uint32())}
	case 4, 5:
		query := history.Query{
			Kind: history.QueryKind(g.IntN(9)), Path: g.drawPath(), AtVersion: g.IntN(2) == 0, Version: g.drawVersion(), Delimiter: g.drawPath(),
			StartAfter: g.drawPath(), Limit: g.Uint32() >> g.IntN(33), Descending: g.IntN(2) == 0, Time: int64(g.Uint64()),
			Upload: g.drawID(), AfterPart: g.Uint32() >> g.IntN(33),
		}
		return &wire.Read{
			Allocation: g.allocation, Query: query, Decided: new(g.drawHead()), MinVersion: g.drawVersion(), WithAnswer: true, WithFragment: true,
		}
	case 6:
		fragment := erasure.Encode(address.Blob, address.Stripe, make([]byte, g.IntN(20)))[0]
		return &wire.Stage{
			Allocation: g.allocation, Epoch: drawElement[cluster.Epoch](g, 0, 1, 1, 2), Address: address,
			Committed: g.IntN(2) == 0, Fragment: fragment,
		}
	case 7:
		return &wire.FetchFragments{Allocation: g.allocation, Addresses: []wire.FragmentAddress{address, address}}
	case 8:
		return &wire.FetchHistory{Allocation: g.allocation, After: g.drawVersion()}
	case 9:
		return drawElement[wire.Request](g, &wire.Inspect{Allocation: g.allocation}, &wire.Recover{Allocation: g.allocation},
			&wire.RenewStaging{Allocation: g.allocation, Blobs: []cluster.UniqueID{address.Blob}},
			&wire.ReportStaging{Allocation: g.allocation, Incomplete: cluster.SlotSet(g.Uint32())},
			&wire.CheckStripes{Allocation: g.allocation, Epoch: 1, Decided: g.drawHead(), Ranges: []wire.StripeRange{
				{Blob: history.Blob{ID: address.Blob}, First: g.Uint32() >> g.IntN(33), Count: g.Uint32() >> g.IntN(33)},
			}[:g.IntN(2)]})
	default:
		return g.drawAccept()
	}
}

// FuzzHandle sends the requests that seed generates, some of them damaged, and then the given payload.
func FuzzHandle(f *testing.F) {
	allocation := cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
	requests := slices.Concat(makeWrites(allocation, 1), makeReads(allocation), []wire.Request{&wire.Commit{Allocation: allocation}})
	for seed := range 4 * len(requests) {
		request := requests[seed%len(requests)]
		f.Add(uint64(seed), uint8(request.GetKind()), codec.Encode(request))
	}
	f.Fuzz(func(t *testing.T, seed uint64, kind uint8, payload []byte) {
		c, client := startCluster(t)
		other := c.NewClient(c.CreateAllocation())
		other.Put("file", "before")
		// Repair would ask for each stripe of a 5 TiB blob that nobody has staged, which takes seconds.
		c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			batch, isBatch := request.(*wire.FetchBatch)
			return isBatch && slices.ContainsFunc(batch.Fragments, func(fetch wire.FetchFragments) bool {
				return fetch.Allocation == client.Allocation
			})
		}
		g := &requestGenerator{
			Rand: rand.New(rand.NewPCG(seed, 0)), allocation: client.Allocation, ballot: cluster.Ballot{Epoch: 1, Counter: 1 << 62},
		}
		sendGeneratedRequests(c, client, g)
		// The node must also load what the requests have left on its disk.
		c.RestartNodes(1)
		c.Clock.Advance(2 * time.Second)
		responders := append(sendGeneratedRequests(c, client, g), &recorder{})
		c.Nodes[1].Node.Handle(client, wire.Kind(kind), slices.Clone(payload), responders[len(responders)-1])
		c.Clock.Advance(15 * time.Second)
		for _, responder := range responders {
			require.Equal(t, 1, len(responder.replies)+len(responder.errors))
		}
		c.KillNodes(8, 9, 10)
		other.Put("other", "after")
		require.Equal(t, "before", other.Get("file"))
	})
}

func sendGeneratedRequests(c *nodetest.Cluster, client *nodetest.Client, g *requestGenerator) (responders []*recorder) {
	for range 300 {
		c.Nodes[1].Node.WithReplica(g.allocation, func(replica *replica.Replica) {
			g.committed, g.head = replica.GetCommitted(), replica.GetHead()
		})
		request, responder := g.drawRequest(), &recorder{}
		payload := codec.Encode(request)
		if g.IntN(10) == 0 {
			payload[g.IntN(len(payload))] ^= 1 << g.IntN(8)
		}
		c.Nodes[1].Node.Handle(client, request.GetKind(), payload, responder)
		c.Clock.Advance(time.Millisecond)
		// A recovery may wait for as long as it is preempted.
		if request.GetKind() != wire.KindRecover {
			responders = append(responders, responder)
		}
	}
	return responders
}

// makeAccept returns an Accept of one batch of changes, which is the child of parent, and the batch's head.
func makeAccept(client *nodetest.Client, parent history.Head, changes ...history.Change) (*wire.Accept, history.Head) {
	operation := history.Operation{ID: client.Environment.IDs.NewID(), BaseVersion: history.NoBaseVersion, Changes: changes}
	operation.AssignInlineBlobs(client.Environment.IDs.NewID)
	ballot := cluster.Ballot{Epoch: 1, Counter: 1}
	batch := (&history.Batch{
		Version: parent.Version + 1, Parent: parent.Hash, Ballot: ballot, Operations: []history.Operation{operation},
	}).Seal()
	return &wire.Accept{Allocation: client.Allocation, Ballot: ballot, Recovery: true,
		Batches: []wire.BatchPayload{makePayload(batch)}}, batch.GetHead()
}

func TestTentativeTailIsBounded(t *testing.T) {
	smallChange := history.Change{Kind: history.ChangeDelete, Path: "file"}
	largeChange := history.Change{Kind: history.ChangeDelete, Path: strings.Repeat("p", history.MaxPathLength)}
	for maxLength, changes := range map[uint64][]history.Change{32: {smallChange}, 3: slices.Repeat([]history.Change{largeChange}, 3000)} {
		c, client := startCluster(t)
		var head history.Head
		for status := wire.StatusOK; status != wire.StatusBacklogged; {
			require.Equal(t, wire.StatusOK, status)
			require.LessOrEqual(t, head.Version, maxLength)
			var accept *wire.Accept
			accept, head = makeAccept(client, head, changes...)
			// A decision that is not in the history must not count.
			accept.Decided.Version = head.Version
			status = requestStatus(t, c, client, accept)
		}
	}
}

func TestUndoneBatchesAreBounded(t *testing.T) {
	for _, size := range []int64{0, 1} {
		c, client := startCluster(t)
		for range 1000 {
			accept, _ := makeAccept(client, history.Head{}, history.Change{
				Kind: history.ChangePut, Path: "file", Content: history.Content{Size: size},
			})
			requestStatus(t, c, client, accept)
		}
		c.Nodes[1].Node.WithReplica(client.Allocation, func(replica *replica.Replica) {
			require.Less(t, len(codec.Encode(replica.GetHeader())), 16<<10)
		})
	}
}

func TestWaitingRecoverRequestsAreBounded(t *testing.T) {
	c, client := startCluster(t)
	leaveTentative(c, client)
	c.Clock.Advance(coordinator.MinRecoveryDelay)
	for range 5000 {
		handleRequest(c.Nodes[1], client, &wire.Recover{Allocation: client.Allocation})
	}
	require.Equal(t, wire.StatusNotReady, handleRequest(c.Nodes[1], client, &wire.Recover{Allocation: client.Allocation}).getStatus(t))
	c.Clock.Advance(5 * time.Second)
	require.Equal(t, wire.StatusOK, requestStatus(t, c, client, &wire.Recover{Allocation: client.Allocation}))
}

func TestRecoverRequestPreemptsNoWriterThatMakesProgress(t *testing.T) {
	c, writer := startCluster(t)
	reader := c.NewClient(writer.Allocation)
	reader.Grants[wire.AccessWrite] = false
	getPromise := func() (promised cluster.Ballot) {
		c.Nodes[1].Node.WithReplica(writer.Allocation, func(replica *replica.Replica) { promised = replica.GetHeader().Promised })
		return promised
	}
	requireNoRecovery := func() {
		expected := getPromise()
		requestStatus(t, c, reader, &wire.Recover{Allocation: reader.Allocation})
		require.Equal(t, expected, getPromise())
	}
	writer.Put("file", "content")
	c.Clock.Advance(time.Second)
	requireNoRecovery()
	leaveTentative(c, writer)
	requireNoRecovery()
}

func TestStagedBlobsAreBounded(t *testing.T) {
	c, client := startCluster(t)
	stage := makeWrites(client.Allocation, 1)[3]
	for range 1 << 20 {
		c.Nodes[1].Node.GetCollector().ObserveStage(client.Allocation, client.Environment.IDs.NewID())
	}
	require.Equal(t, wire.StatusBacklogged, requestStatus(t, c, client, stage))
}

// Each request ends with a slice. Zero bytes decode as its elements, which are far larger in memory.
func TestShortElementsDoNotExpandInMemory(t *testing.T) {
	const elementBytes = 24 << 20
	c, client := startCluster(t)
	for _, request := range []wire.Request{
		&wire.Accept{Allocation: client.Allocation},
		&wire.Accept{Allocation: client.Allocation, Batches: []wire.BatchPayload{{}}},
		&wire.FetchFragments{Allocation: client.Allocation},
	} {
		prefix := codec.Encode(request)
		payload := append(binary.AppendUvarint(prefix[:len(prefix)-1], elementBytes), make([]byte, elementBytes)...)
		var before, after runtime.MemStats
		responder := &recorder{}
		runtime.ReadMemStats(&before)
		c.Nodes[1].Node.Handle(client, request.GetKind(), payload, responder)
		runtime.ReadMemStats(&after)
		require.Equal(t, wire.StatusInvalid, responder.getStatus(t))
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(elementBytes), "%T", request)
	}
}

func TestUserCannotIntroduceAnAdminChange(t *testing.T) {
	for _, change := range []history.Change{
		{Kind: history.ChangeDeleteAllocation},
		{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{QuotaBytes: new(int64(0))}},
	} {
		c, admin := startCluster(t)
		user := c.NewClient(admin.Allocation)
		user.LacksAdminRights = true
		accept, _ := makeAccept(user, history.Head{}, change)
		require.Equal(t, wire.StatusInvalid, requestStatus(t, c, user, accept))

		// A recovery may pass on the batch of an earlier ballot only to a member that has it.
		accept.Ballot.Counter++
		require.Equal(t, wire.StatusBehind, requestStatus(t, c, user, accept))
		require.Equal(t, wire.StatusOK, requestStatus(t, c, admin, accept))
		require.Equal(t, wire.StatusOK, requestStatus(t, c, user, accept))
	}
}

func TestHighestBallotDoesNotBlockTheAllocation(t *testing.T) {
	c, client := startCluster(t)
	for _, counter := range []uint64{math.MaxUint64, math.MaxUint64 - 1, wire.GetMaxCounter(client.Environment.Clock)} {
		ballot := cluster.Ballot{Epoch: c.Group.Epoch, Counter: counter, Coordinator: math.MaxUint64}
		accept, _ := makeAccept(client, history.Head{Version: 1000}, history.Change{Kind: history.ChangeDelete, Path: "file"})
		accept.Ballot = ballot
		for _, request := range []wire.Request{
			&wire.Prepare{Allocation: client.Allocation, Ballot: ballot}, accept, &wire.Certify{Allocation: client.Allocation, Ballot: ballot},
		} {
			for _, member := range c.Group.Members {
				handleRequest(c.Nodes[member.Node], client, request)
			}
		}
		for range 3 {
			c.NewClient(client.Allocation).Put("file", "content")
		}
	}
}
