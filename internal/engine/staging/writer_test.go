package staging_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

var getContent = sync.OnceValue(func() []byte {
	content := make([]byte, 13*mebibyte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
})

// writer is a process with the production stager and router, on production nodes in virtual time.
type writer struct {
	*nodetest.Cluster
	t         *testing.T
	client    *nodetest.Client
	stager    *staging.Stager
	router    *router.Router
	placement staging.Placement
	// idleTime precedes the step of countRounds.
	idleTime time.Duration
}

func newWriter(t *testing.T) *writer {
	w := &writer{Cluster: nodetest.NewCluster(t, 1), t: t}
	w.client = w.NewClient(w.CreateAllocation())
	w.stager = staging.NewStager(w.client.Environment)
	w.router = router.New(router.Config{
		Environment: w.client.Environment, ListGateways: func() []cluster.Gateway { return nil }, CoordinatorCapacity: 1024,
	})
	return w
}

func (w *writer) waitUntil(isDone func() bool) {
	require.True(w.t, w.Clock.AdvanceUntil(time.Minute, isDone))
}

// makeContent stages content that is not inline. In a spread allocation it stages all, so that both groups keep their ballots.
func (w *writer) makeContent(size int) history.Content {
	if size <= erasure.InlineLimit && w.placement == nil {
		return history.Content{Size: int64(size)}
	}
	upload, isFinished := w.stager.StartUpload(w.client.Allocation, staging.MaxBlobStripes, new(deadline.Deadline)), false
	upload.Placement = w.placement
	var location cluster.AllocationID
	for data := range slices.Chunk(getContent()[:size], erasure.StripeSize) {
		var admitted *staging.Stripe
		upload.AddStripe(len(data), func(stripe *staging.Stripe, _ error) { admitted = stripe })
		w.waitUntil(func() bool { return admitted != nil })
		location = admitted.GetAllocation()
		admitted.Send(new(erasure.Encode(admitted.Blob, admitted.Index, data)), func() {})
	}
	w.router.ExpectWrite(w.client.Allocation)
	w.router.ExpectWrite(location)
	upload.Finish(func(err error) { isFinished = err == nil })
	w.waitUntil(func() bool { return isFinished })
	return history.Content{Size: int64(size), Staged: upload.GetBlobs()}
}

// makeRangeWrite changes a file of 1 MiB.
func (w *writer) makeRangeWrite(offset int64, size int) history.Change {
	pieces := []history.Piece{{Kind: history.PieceSource, Length: offset}, {Kind: history.PieceContent, Length: int64(size)}}
	if end := offset + int64(size); end < mebibyte {
		pieces = append(pieces, history.Piece{Kind: history.PieceSource, Offset: end, Length: mebibyte - end})
	}
	return history.Change{
		Kind: history.ChangeWriteRanges, Path: "file", Source: "file", Pieces: pieces, Content: w.makeContent(size), IsAppend: offset == mebibyte,
	}
}

func (w *writer) commitChange(change history.Change) error {
	return w.commitTo(w.client.Allocation, change)
}

func (w *writer) commitTo(allocation cluster.AllocationID, change history.Change) (err error) {
	write, isDone := router.Write{Allocation: allocation}, false
	s := &write.Submission
	s.Operation.Changes, s.Operation.BaseVersion, s.BaseVersionFixed = []history.Change{change}, history.NoBaseVersion, true
	if s.AcceptChecks.Shared = true; change.Content.IsInline() {
		s.Payloads = [][]byte{getContent()[:change.Content.Size]}
	}
	require.NoError(w.t, s.Operation.Validate())
	w.stager.Commit(w.router, write, func(result history.Result, cause error) {
		require.Equal(w.t, history.StatusOK, result.Status)
		isDone, err = true, cause
	})
	w.waitUntil(func() bool { return isDone })
	w.stager.ForgetAllBlobs()
	return err
}

func (w *writer) saveFile(path string, size int) {
	require.NoError(w.t, w.commitChange(history.Change{Kind: history.ChangePut, Path: path, Content: w.makeContent(size)}))
}

func (w *writer) spreadAllocation() {
	owner, data := w.client.Allocation, w.CreateAllocation()
	require.NoError(w.t, w.commitTo(data, history.Change{Kind: history.ChangeSetOwner, Spread: &history.SpreadChange{Peer: owner}}))
	require.NoError(w.t, w.commitTo(owner, history.Change{Kind: history.ChangeAddLocation, Spread: &history.SpreadChange{Peer: data}}))
	w.stager.ReserveRange(w.router, owner, data, 16, func(reservation *staging.Reservation, err error) {
		require.NoError(w.t, err)
		w.placement = reservation.PlaceBlob
	})
	w.waitUntil(func() bool { return w.placement != nil })
}
