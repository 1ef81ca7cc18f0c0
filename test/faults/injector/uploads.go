package injector

import (
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/test/faults/workload"
)

// maxTimedStall is about the length of a short episode.
const maxTimedStall = 4 * time.Second

// stallUploads returns nil after a failure.
func (i *injector) stallUploads(hasOverlap bool) (pending *workload.PendingWrites) {
	i.runStep(func(context.Context) error {
		pending = i.script.StallUploads(hasOverlap)
		return nil
	})
	return pending
}

// finishWrites also runs after a failure, so that no request outlasts the record.
func (i *injector) finishWrites(pending *workload.PendingWrites) {
	if pending != nil {
		i.err = errors.Join(i.err, pending.Finish())
	}
}

func (i *injector) readFiles(pending *workload.PendingWrites) {
	i.runStep(func(context.Context) error { return pending.ReadFiles() })
}

// stallUploadsOnSevenNodes returns the uploads, and the nodes that hold their content. All nodes then run again.
func (i *injector) stallUploadsOnSevenNodes() (pending *workload.PendingWrites, holders []*process) {
	nodes := shuffleElements(i.random, i.nodes)
	i.injectIntoEach(nodes[:toleratedCount], i.killProcess)
	pending = i.stallUploads(false)
	i.runStep(func(context.Context) error { return pending.AddSharingWrites() })
	i.healAllFaults()
	return pending, nodes[toleratedCount:]
}

// shareDegradedContent copies, restores and completes content with 6 reachable fragments. The results must survive a further loss (P2).
func (i *injector) shareDegradedContent() {
	i.runCheckedAction("pause repair", "", func(ctx context.Context) error { return i.observer.SetRepairPaused(ctx, true) })
	pending, holders := i.stallUploadsOnSevenNodes()
	i.killProcess(holders[0])
	i.waitForReconnection()
	i.finishWrites(pending)
	i.killProcess(holders[1])
	i.readFiles(pending)
	i.runCheckedAction("resume repair", "", func(ctx context.Context) error { return i.observer.SetRepairPaused(ctx, false) })
}
