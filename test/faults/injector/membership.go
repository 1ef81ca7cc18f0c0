package injector

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// changeMembership calls change, which must leave 10 nodes. It returns once those are the members of every group, and healthy.
func (i *injector) changeMembership(change func()) {
	begun := record.GetTime()
	change()
	i.waitUntilSettled()
	i.timeline.MembershipChanges = append(i.timeline.MembershipChanges, record.Period{Begun: begun, Ended: record.GetTime()})
	i.healAllFaults()
	i.waitForRepair()
	i.waitUntilHealthy()
}

func (i *injector) waitUntilSettled() {
	i.retryStep(func(ctx context.Context) error {
		infos, err := i.observer.ListNodes(ctx)
		if err != nil {
			return err
		}
		isMoving := func(info client.Node) bool { return info.IncomingGroups+info.FormerGroups > 0 }
		if len(infos) != record.MemberCount || slices.ContainsFunc(infos, isMoving) {
			return fmt.Errorf("the groups do not settle on %d nodes: %+v", record.MemberCount, infos)
		}
		return i.checkVoting(ctx, i.nodes)
	})
}

// addNodes starts nodes with new names, and returns once they have registered.
func (i *injector) addNodes(count int) (added []*process) {
	for range count {
		node := newProcess(i.config, roleNode, len(i.nodes)+len(i.removedNodes))
		node.host, node.addresses = i.spares[0].host, i.spares[0].addresses
		node.arguments = append([]string{i.config.Binary}, i.makeServerArguments(node)...)
		i.spares, i.nodes, added = i.spares[1:], append(i.nodes, node), append(added, node)
		i.runStep(func(context.Context) error { return node.start() })
	}
	for _, node := range added {
		i.runAction("add node", node.name, func(ctx context.Context) error { return i.checkReporting(ctx, []*process{node}) })
	}
	return added
}

func (i *injector) startDrain(node *process) {
	i.runCheckedAction("drain", node.name, func(ctx context.Context) error { return i.observer.DrainNode(ctx, node.name) })
}

func (i *injector) waitUntilDrained(node *process) {
	i.retryStep(func(ctx context.Context) error {
		info, err := i.getNodeInfo(ctx, node)
		if err == nil && !info.IsEmpty() {
			return fmt.Errorf("the drain of %s does not end: %+v", node.name, info)
		}
		return err
	})
}

// removeDrainedNode requires the drain of node to end, and the node to exit after its removal.
func (i *injector) removeDrainedNode(node *process) {
	i.waitUntilDrained(node)
	i.runAction("remove drained node", node.name, func(ctx context.Context) error { return i.observer.RemoveNode(ctx, node.name, false) })
	i.runStep(node.waitForExit)
	i.retireNode(node)
}

func (i *injector) retireNode(node *process) {
	i.nodes, i.removedNodes, i.spares = excludeProcesses(i.nodes, node), append(i.removedNodes, node), append(i.spares, node)
}

// destroyNode kills node and erases its disk. The caller undoes the fault before a successor can exist.
func (i *injector) destroyNode(node *process) *fault {
	kill := i.killProcess(node)
	kill.processes, kill.undo = nil, func() error { return nil }
	i.replaceDisk(node, "")
	return kill
}

func (i *injector) removeLostNode(node *process) {
	i.runAction("remove lost node", node.name, func(ctx context.Context) error { return i.observer.RemoveNode(ctx, node.name, false) })
	i.retireNode(node)
}

// replaceByDrain adds a node and drains another into it. It calls injectFaults once the drain has started.
func (i *injector) replaceByDrain(injectFaults func(predecessor, successor *process)) {
	i.changeMembership(func() {
		predecessor := i.drawProcesses(i.nodes, 1, 1)[0]
		successor := i.addNodes(1)[0]
		i.startDrain(predecessor)
		injectFaults(predecessor, successor)
		i.healAllFaults()
		i.removeDrainedNode(predecessor)
	})
}

// waitForHandover returns just after the first slot of predecessor has changed hands. The slots of other groups are then at any step.
func (i *injector) waitForHandover(predecessor *process) {
	i.runStep(func(ctx context.Context) error {
		for workload.Sleep(ctx, time.Millisecond) {
			info, err := i.getNodeInfo(ctx, predecessor)
			if err == nil && (info.FormerGroups > 0 || info.Groups == 0) {
				return nil
			}
		}
		return fmt.Errorf("the drain of %s moves no slot", predecessor.name)
	})
}

// drainBesideFaults disables one end of the drain, another node and possibly a controller.
func (i *injector) drainBesideFaults() {
	i.replaceByDrain(func(predecessor, successor *process) {
		ends := []*process{predecessor, successor}
		i.waitForHandover(predecessor)
		i.disableProcesses(slices.Concat(i.drawProcesses(ends, 1, 1), i.drawProcesses(excludeProcesses(i.nodes, ends...), 1, 1)))
		i.stopProcesses(i.drawProcesses(i.controllers, 0, 1))
		i.sleepBetween(500*time.Millisecond, 2*time.Second)
	})
}

// drainFiveNodes injects no fault, so every operation must succeed. That includes uploads that lose half of their first holders.
func (i *injector) drainFiveNodes() {
	i.waitForReconnection()
	pending := i.stallUploads(false)
	i.changeMembership(func() {
		predecessors := i.drawProcesses(i.nodes, spareCount, spareCount)
		i.addNodes(spareCount)
		for _, node := range predecessors {
			i.startDrain(node)
		}
		for _, node := range predecessors {
			i.removeDrainedNode(node)
		}
	})
	i.finishWrites(pending)
}

// wipeNodeDuringDrain erases the disk of either end of the drain, or of another member.
func (i *injector) wipeNodeDuringDrain() {
	i.replaceByDrain(func(predecessor, successor *process) {
		bystander := i.drawProcesses(excludeProcesses(i.nodes, predecessor, successor), 1, 1)[0]
		node := i.drawProcesses([]*process{predecessor, successor, bystander}, 1, 1)[0]
		i.waitForHandover(predecessor)
		i.killProcess(node)
		i.replaceDisk(node, "")
	})
}

// wipeFourNodesDuringHandover erases 4 other members at once. The slot that is changing hands is then one of the 6 that remain (P2).
func (i *injector) wipeFourNodesDuringHandover() {
	i.quiesce()
	i.replaceByDrain(func(predecessor, successor *process) {
		lostCount := record.MemberCount - record.ReadQuorum
		nodes := i.drawProcesses(excludeProcesses(i.nodes, predecessor, successor), lostCount, lostCount)
		i.waitForHandover(predecessor)
		i.killTogether(nodes)
		for _, node := range nodes {
			i.replaceDisk(node, "")
		}
		i.healAllFaults()
		i.resumeLoad()
	})
}

// replaceNodeWithFormerMember loses a node while the only spare is one that has just been drained.
func (i *injector) replaceNodeWithFormerMember() {
	i.changeMembership(func() {
		nodes := i.drawProcesses(i.nodes, 2, 2)
		former, lost := nodes[0], nodes[1]
		i.addNodes(1)
		i.startDrain(former)
		i.waitForHandover(former)
		kill := i.destroyNode(lost)
		i.runCheckedAction("cancel drain", former.name, func(ctx context.Context) error { return i.observer.CancelDrain(ctx, former.name) })
		i.sleepBetween(200*time.Millisecond, time.Second)
		i.undoFaults(kill)
		i.removeLostNode(lost)
	})
}

// replaceHoldersOfUploads destroys 2 of the 7 nodes that received the start of some uploads. The uploads must succeed, and be durable.
func (i *injector) replaceHoldersOfUploads() {
	pending, holders := i.stallUploadsOnSevenNodes()
	i.waitForReconnection()
	i.waitUntilHealthy()
	i.quiesce()
	i.changeMembership(func() {
		lost := holders[:2]
		kills := i.injectIntoEach(lost, i.destroyNode)
		for _, node := range lost {
			i.removeLostNode(node)
		}
		i.resumeLoad()
		i.waitForReconnection()
		i.finishWrites(pending)
		further := i.killProcess(holders[2])
		i.readFiles(pending)
		i.healFaults(further)
		i.undoFaults(kills...)
		i.addNodes(len(lost))
	})
}
