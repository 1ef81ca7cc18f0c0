package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Each witness holds the source's state, and returns the same pages. So any of them can replace the source at any key.

const (
	// pageWitnessCount witnesses, in rotation, confirm a page. All are asked unless those that answer agree with the source.
	pageWitnessCount = 2
	// witnessRetryInterval is the number of pages after which the witnesses that failed are asked again, which keeps their states open.
	witnessRetryInterval = 128
	// Once all peers have failed as sources, a copy tries them again for each filesPerSourceRetry files, up to maxSourceRetries times.
	filesPerSourceRetry = 100_000
	maxSourceRetries    = 10
	sourceRetryDelay    = time.Second
	// A silent source is replaced before the other peers close their idle states. The timeout is twice the last call's duration.
	minSourceTimeout = 3 * time.Second
	maxSourceTimeout = time.Minute
)

var errOtherState = errors.New("the peer holds another state under the state transfer's name")

// copiedPage is the page that source has returned for the keys above after.
type copiedPage struct {
	*wire.FetchStateTransferReply
	after  []byte
	source cluster.SlotHolder
}

// pageCopy copies the pages of one state. Each round fetches a page, confirms the one before it, and stores the one before that.
// These three calls run concurrently, and write different fields.
type pageCopy struct {
	*installation
	names replica.TransferNames
	// steps is nil until the first page is stored.
	steps *replica.Installation
	// sources[0] supplies the pages. The others have not failed since the last stored page.
	sources       []cluster.SlotHolder
	retryCount    int64
	fetchDuration time.Duration
	// witnesses has the next ones to ask first.
	witnesses      []cluster.SlotHolder
	confirmedCount int
	// asksAll is set after a failure of the source, which has left the witnesses idle.
	asksAll bool
	// after is that of the next page to fetch, unless isFetched.
	after              []byte
	isFetched          bool
	fetched, confirmed *copiedPage
}

// copyRound has the results of the three calls.
type copyRound struct {
	fetched                        *copiedPage
	fetchErr, confirmErr, storeErr error
}

func (s *installation) beginCopy(firstPage *wire.FetchStateTransferReply) {
	c := &pageCopy{installation: s, sources: s.peers[:1], witnesses: s.replicator.ListPeers(s.group)}
	c.names = replica.TransferNames{FirstSource: s.peers[0].Node, FirstTransfer: firstPage.Transfer, Transfer: s.transfer}
	c.queuePage(&copiedPage{FetchStateTransferReply: firstPage, source: s.peers[0]})
	c.runRound(false)
}

func (s *installation) resumeCopy(steps *replica.Installation) {
	c := &pageCopy{installation: s, names: steps.TransferNames, steps: steps, after: steps.Cursor}
	c.sources, c.witnesses, c.asksAll = slices.Clone(s.peers), slices.Clone(s.peers), true
	c.runPaced(c.runRound)
}

func (c *pageCopy) queuePage(page *copiedPage) {
	if c.fetched, c.isFetched = page, IsLastPage(page.FetchStateTransferReply); !c.isFetched {
		c.after = page.Page[len(page.Page)-1].Key
	}
}

func (c *pageCopy) runRound(isUrgent bool) {
	const callCount = 3
	result, clock := new(copyRound), c.replicator.Environment.Clock
	round := host.NewRound(callCount, func(int) { c.finishRound(result) })
	fetches, fetched, confirmed := !c.isFetched && c.steps != nil, c.fetched, c.confirmed
	startCall := func(isNeeded bool, err *error, call func(done func(error))) {
		if !isNeeded {
			round.FinishCall(nil)
			return
		}
		call(func(callErr error) {
			*err = callErr
			round.FinishCall(nil)
		})
	}
	startCall(fetches, &result.fetchErr, func(done func(error)) { c.fetchNextPage(isUrgent, result, done) })
	startCall(fetched != nil, &result.confirmErr, func(done func(error)) { c.confirmPage(fetched, done) })
	// The store may wait for the disk, so it leaves the reader of a connection.
	startCall(confirmed != nil, &result.storeErr, func(done func(error)) { clock.AfterFunc(0, func() { done(c.storePage(confirmed)) }) })
}

func (c *pageCopy) fetchNextPage(isUrgent bool, result *copyRound, done func(error)) {
	page, head := &copiedPage{after: c.after, source: c.sources[0]}, c.steps.State.Head
	name, clock := c.names.GetName(page.source.Node), c.replicator.Environment.Clock
	request := &wire.FetchStateTransfer{Allocation: c.allocation, Transfer: name, After: c.after, IsUrgent: isUrgent}
	timeout, startedAt := min(max(minSourceTimeout, 2*c.fetchDuration), maxSourceTimeout), clock.GetElapsed()
	finish := c.replicator.AddTimeout(timeout, func(err error) {
		if c.fetchDuration = clock.GetElapsed() - startedAt; err == nil {
			result.fetched = page
		}
		done(err)
	})
	c.callSource(page.source.Node, request, func(reply *wire.FetchStateTransferReply, err error) {
		if page.FetchStateTransferReply = reply; err == nil && reply.State.Head != head {
			err = errOtherState
		}
		finish(err)
	})
}

// confirmPage asks all witnesses for the first page, which opens their states, and for the last, which closes them.
func (c *pageCopy) confirmPage(page *copiedPage, done func(error)) {
	if c.confirmedCount++; c.confirmedCount%witnessRetryInterval == 0 {
		c.witnesses = c.replicator.ListPeers(c.group)
	}
	c.witnesses = slices.DeleteFunc(c.witnesses, func(peer cluster.SlotHolder) bool { return peer == page.source })
	digest := ComputePageDigest(page.FetchStateTransferReply)
	if c.asksAll || page.after == nil || IsLastPage(page.FetchStateTransferReply) || len(c.witnesses) < pageWitnessCount {
		c.asksAll = false
		c.askAllWitnesses(page, digest, done)
		return
	}
	asked := slices.Clone(c.witnesses[:pageWitnessCount])
	c.pollWitnesses(asked, page, digest, func(holders DigestHolders) {
		agreeing := slices.DeleteFunc(asked, func(peer cluster.SlotHolder) bool { return !holders[digest].Has(peer.Slot) })
		if c.witnesses = append(c.witnesses[pageWitnessCount:], agreeing...); len(holders) == 1 && holders.isConfirmed(digest) {
			done(nil)
		} else {
			c.askAllWitnesses(page, digest, done)
		}
	})
}

func (c *pageCopy) askAllWitnesses(page *copiedPage, digest uint64, done func(error)) {
	peers := slices.DeleteFunc(c.replicator.ListPeers(c.group), func(peer cluster.SlotHolder) bool { return peer == page.source })
	c.pollWitnesses(peers, page, digest, func(holders DigestHolders) {
		if len(holders) > 1 {
			c.replicator.Logger.Error("members have different content at one version", "allocation", c.allocation,
				"version", page.State.Head.Version, "source", page.source.Node, "agreeing_count", holders[digest].Count())
		}
		if holders.isConfirmed(digest) {
			done(nil)
		} else {
			done(errPageUnconfirmed)
		}
	})
}

// pollWitnesses counts the source as one holder of digest.
func (c *pageCopy) pollWitnesses(peers []cluster.SlotHolder, page *copiedPage, digest uint64, done func(DigestHolders)) {
	version := page.State.Head.Version
	makeRequest := func(peer cluster.NodeID) wire.Request {
		return &wire.FetchPageDigest{Allocation: c.allocation, Transfer: c.names.GetName(peer), Version: version, After: page.after}
	}
	c.replicator.pollEachPeer(peers, makeRequest, peerMajority-1, func(holders DigestHolders) {
		holders[digest] |= 1 << page.source.Slot
		done(holders)
	})
}

func (c *pageCopy) storePage(copied *copiedPage) (err error) {
	r, page := c.replicator, makeStateTransferPage(copied.FetchStateTransferReply, copied.after)
	r.Throttle.RecordCost(scheduler.RoleTarget, GetPageCost(copied.FetchStateTransferReply))
	for isDone := false; !isDone && err == nil; {
		err = errStateTransferRefused
		r.Replicas.RewriteReplica(c.allocation, func(locked *replica.Replica) {
			if err = c.prepareReplica(locked, copied, page); err == nil {
				isDone, err = c.steps.StorePage(locked, page)
			}
		})
	}
	return err
}

// prepareReplica checks the space for page, and begins the installation with the first one.
func (c *pageCopy) prepareReplica(locked *replica.Replica, copied *copiedPage, page *replica.StateTransferPage) error {
	spaceErr := locked.CheckPageFits(&copied.State, page)
	if spaceErr != nil && !copied.State.Deleted {
		return spaceErr
	}
	if c.steps == nil {
		if !locked.BeginStateTransfer(copied.State) {
			return errStateTransferRefused
		}
		c.steps = locked.NewInstallation(c.names, c.replicator.Catalog.GetClusterVersion() >= 5)
	}
	if spaceErr != nil && c.replicator.Environment.Clock.GetElapsed()-c.startedAt < freedSpaceTimeout {
		locked.FreeDeletedContent()
		return errSpaceNotFreed
	}
	return nil
}

func (c *pageCopy) finishRound(result *copyRound) {
	stored := c.confirmed
	c.confirmed, c.fetched = c.fetched, nil
	switch {
	case errors.Is(result.storeErr, errSpaceNotFreed):
		c.replicator.Environment.Clock.AfterFunc(noSpaceRetryDelay, c.askNextPeer)
	case result.storeErr != nil:
		c.skipPeer(result.storeErr)
	case stored != nil && IsLastPage(stored.FetchStateTransferReply):
		c.reconcileReplica(c.steps)
	case result.confirmErr != nil && c.steps == nil:
		c.skipPeer(result.confirmErr)
	case result.confirmErr != nil:
		// The page that was fetched meanwhile may begin at a wrong key.
		unconfirmed := c.confirmed
		c.confirmed, c.after, c.isFetched = nil, unconfirmed.after, false
		c.replaceSource(unconfirmed.source, result.confirmErr)
	case result.fetchErr != nil:
		c.replaceSource(c.sources[0], result.fetchErr)
	default:
		if stored != nil {
			c.restoreSources()
		}
		if result.fetched != nil {
			c.queuePage(result.fetched)
		}
		c.runPaced(c.runRound)
	}
}

// restoreSources lets each peer replace the present source once more.
func (c *pageCopy) restoreSources() {
	source := c.sources[0]
	others := slices.DeleteFunc(c.replicator.ListPeers(c.group), func(peer cluster.SlotHolder) bool { return peer == source })
	c.sources, c.retryCount = append([]cluster.SlotHolder{source}, others...), 0
}

// replaceSource continues with another peer. If none holds the state any more, the run asks for a new one, and writes its differences.
func (c *pageCopy) replaceSource(failed cluster.SlotHolder, cause error) {
	r := c.replicator
	r.Logger.Debug("a source of a state transfer failed", "allocation", c.allocation, "peer", failed.Node, "error", cause)
	c.asksAll = true
	c.sources = r.SortByHealth(slices.DeleteFunc(slices.Clone(c.sources), func(peer cluster.SlotHolder) bool { return peer == failed }))
	switch {
	case len(c.sources) > 0:
		c.runPaced(c.runRound)
	case c.retryCount < min(c.steps.State.FileCount/filesPerSourceRetry, maxSourceRetries):
		c.sources, c.retryCount = r.SortByHealth(r.ListPeers(c.group)), c.retryCount+1
		r.Environment.Clock.AfterFunc(sourceRetryDelay, func() { c.runPaced(c.runRound) })
	default:
		// The witnesses of the earlier name may be too far behind a new state to advance to it.
		c.transfer = r.Environment.IDs.NewID()
		c.skipPeer(cause)
	}
}
