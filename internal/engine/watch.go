package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/feed"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// watchTimeout is how long a watch waits for a quorum: in effect, until its context ends.
	watchTimeout = 100 * 365 * 24 * time.Hour
	pollTimeout  = wire.LongPollDuration + time.Second
	// After maxGatewayFailures in a row, a watcher polls a member, and tries a gateway again after memberPollPeriod.
	maxGatewayFailures = 2
	memberPollPeriod   = time.Minute
)

// Watcher follows the events of one allocation. It keeps the ID, because a later allocation with the same name has other versions.
//
// It polls a gateway, or else a member. Whenever that fails, it reads the log from a quorum, whose errors alone are final.
type Watcher struct {
	handle  *Handle
	request wire.Watch
	// server is zero after a failure.
	server       wire.Home
	chosenAt     time.Time
	failureCount int
}

// NewWatcher returns a watcher of the events after sinceVersion that may affect prefix.
func (h *Handle) NewWatcher(ctx context.Context, prefix string, sinceVersion uint64) (*Watcher, error) {
	w := &Watcher{handle: h, request: wire.Watch{After: sinceVersion, Prefix: prefix}}
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState, Path: prefix}}
	return w, RepeatWhileUnavailable(ctx, watchTimeout, func() error {
		result, err := h.BeginCall().Read(ctx, api.AccessRead, options)
		if w.request.Allocation = result.GetAllocation(); err == nil && sinceVersion > result.Answer.Version {
			return MakeInvalidError("version %d does not exist yet; the latest is %d", sinceVersion, result.Answer.Version)
		}
		return err
	})
}

// WaitForEvents returns the events of the next versions, each version in full. It may return none.
func (w *Watcher) WaitForEvents(ctx context.Context) ([]history.Event, error) {
	switch reply, err := w.pollServer(ctx); {
	case err == nil && reply.Status == wire.StatusOK:
		w.request.After, w.failureCount = reply.Version, 0
		return reply.Events, nil
	case err != nil || reply.Status != wire.StatusBehind:
		w.server, w.failureCount = wire.Home{}, w.failureCount+1
	}
	if ctx.Err() != nil || (w.failureCount > maxGatewayFailures && !wait.Sleep(ctx, retryInterval)) {
		return nil, ctx.Err()
	}
	return w.readLog(ctx)
}

func (w *Watcher) pollServer(ctx context.Context) (*wire.WatchReply, error) {
	if w.server.IsZero() || (w.server.Node != 0 && time.Since(w.chosenAt) > memberPollPeriod) {
		servers := w.listServers()
		if len(servers) == 0 {
			return nil, ErrUnavailable
		}
		w.server, w.chosenAt = servers[rand.IntN(len(servers))], time.Now()
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return wait.ForCallback(ctx, func(done func(*wire.WatchReply, error)) {
		e, reply := w.handle.engine, new(wire.WatchReply)
		if finishCall := func(err error) { done(reply, err) }; w.server.Node != 0 {
			e.nodes.Call(w.server.Node, wire.ClassProbe, &w.request, reply, finishCall)
		} else {
			e.gateways.Call(w.server.Gateway, wire.ClassProbe, &w.request, reply, finishCall)
		}
	})
}

func (w *Watcher) listServers() (servers []wire.Home) {
	e := w.handle.engine
	for _, gateway := range e.control.ListCachedGateways() {
		if gateway.Up && w.failureCount < maxGatewayFailures {
			servers = append(servers, wire.Home{Gateway: gateway.ID})
		}
	}
	if group := e.env.Directory.GetGroup(w.request.Allocation.Group); group != nil && len(servers) == 0 {
		for _, member := range group.Members {
			servers = append(servers, wire.Home{Node: member.Node})
		}
	}
	return servers
}

func (w *Watcher) readLog(ctx context.Context) (events []history.Event, _ error) {
	options := coordinator.ReadOptions{Query: feed.MakeLogQuery(w.request.After)}
	result, err := w.handle.ReadWithRetries(ctx, w.request.Allocation, options, watchTimeout)
	if err != nil {
		return nil, err
	}
	for index := range result.Answer.Log {
		entry := &result.Answer.Log[index]
		if entry.Batch.Version != w.request.After+1 {
			return nil, fmt.Errorf("%w, or than the key's grant: the changes after version %d are needed, and those after %d are available",
				ErrVersionPruned, w.request.After, entry.Batch.Version-1)
		}
		events, w.request.After = entry.AppendEvents(events), entry.Batch.Version
	}
	return feed.SelectEvents(events, w.request.Prefix), nil
}
