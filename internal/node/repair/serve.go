package repair

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxBatchHistoryBytes ends the histories of a reply. The sender asks again for the rest.
	maxBatchHistoryBytes = 2 << 20
	// maxListedCount bounds the incomplete allocations that a peer lists for one group.
	maxListedCount = 4096
)

// Serve answers a request of wire.ServiceRepair. It calls reply once, possibly later.
func (r *Repairer) Serve(request wire.Request, reply func(codec.Value)) {
	switch request := request.(type) {
	case *wire.Compare:
		reply(r.ServeCompare(request))
	case *wire.Announce:
		reply(r.ServeAnnounce(request))
	case *wire.FetchStateTransfer:
		r.ServeFetchStateTransfer(request, reply)
	case *wire.FetchBatch:
		r.serveFetchBatch(request, reply)
	case *wire.ListIncomplete:
		reply(r.serveListIncomplete(request))
	case *wire.FetchDigest:
		reply(r.ServeFetchDigest(request))
	case *wire.FetchPageDigest:
		reply(r.ServeFetchPageDigest(request))
	case *wire.RebuildStripes:
		r.ServeRebuildStripes(request, reply)
	}
}

// serveFetchBatch is the source's side of the throttle.
func (r *Repairer) serveFetchBatch(request *wire.FetchBatch, reply func(codec.Value)) {
	readCount := len(request.Histories)
	for i := range request.Fragments {
		readCount += len(request.Fragments[i].Addresses)
	}
	cost := scheduler.MessageCost + time.Duration(readCount)*scheduler.ReadCost
	serve := func() { r.Throttle.RunPaced(scheduler.RoleSource, cost, func() { reply(r.readBatch(request)) }) }
	if r.HardDisk == nil || len(request.Fragments) == 0 {
		serve()
		return
	}
	// The device's queue bounds these requests. On a worker, they would delay the catch-ups, which need only the flash.
	r.GrantDiskPercent(request.DiskPercent)
	r.Environment.Clock.AfterFunc(0, serve)
}

func (r *Repairer) readBatch(request *wire.FetchBatch) *wire.FetchBatchReply {
	reply := &wire.FetchBatchReply{HasClients: r.Throttle.HasClients(), Fragments: make([]wire.FetchFragmentsReply, len(request.Fragments))}
	byteCount, recordCount := 0, 0
	for i := 0; i < len(request.Histories) && byteCount < maxBatchHistoryBytes; i++ {
		fetch, refusal := &request.Histories[i], &wire.FetchHistoryReply{Status: wire.StatusNotMember}
		page := host.ApplyToReplica(r.Replicas, fetch.Allocation, refusal, func(replica *replica.Replica) *wire.FetchHistoryReply {
			return replica.FetchHistory(fetch)
		})
		reply.Histories = append(reply.Histories, *page)
		byteCount, recordCount = byteCount+wire.CountBytes(page.Batches), recordCount+len(page.Batches)
	}
	for i := range request.Fragments {
		reply.Fragments[i] = r.ReadFragments(&request.Fragments[i])
		byteCount += wire.CountBytes(reply.Fragments[i].Fragments)
	}
	r.Throttle.RecordCost(scheduler.RoleSource, time.Duration(recordCount)*scheduler.ReadCost+time.Duration(byteCount)*scheduler.ByteCost)
	return reply
}

func (r *Repairer) serveListIncomplete(request *wire.ListIncomplete) *wire.ListIncompleteReply {
	incomplete := map[cluster.GroupID][]cluster.AllocationID{}
	allocations := r.FindLaggingAllocations()
	for _, allocation := range r.ListRebuilds() {
		allocations[allocation] = true
	}
	for allocation := range allocations {
		incomplete[allocation.Group] = append(incomplete[allocation.Group], allocation)
	}
	reply := &wire.ListIncompleteReply{}
	for _, id := range request.Groups {
		if len(incomplete[id]) > maxListedCount {
			reply.Groups = append(reply.Groups, id)
		} else {
			reply.Allocations = append(reply.Allocations, slices.SortedFunc(slices.Values(incomplete[id]), cluster.AllocationID.Compare)...)
		}
	}
	return reply
}
