package injector

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/checker"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// toleratedCount is the number of nodes that writes must work without.
const toleratedCount = record.MemberCount - record.WriteQuorum

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

// drawProcesses returns between minimum and maximum of candidates.
func (i *injector) drawProcesses(candidates []*process, minimum, maximum int) []*process {
	return shuffleElements(i.random, candidates)[:minimum+i.random.IntN(maximum-minimum+1)]
}

func excludeProcesses(processes []*process, excluded ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(candidate *process) bool { return slices.Contains(excluded, candidate) })
}

func (i *injector) drawDirection() direction {
	return []direction{bothDirections, outgoing, incoming}[i.random.IntN(3)]
}

func (i *injector) sleepBetween(minimum, maximum time.Duration) {
	i.sleep(minimum + time.Duration(i.random.Int64N(int64(maximum-minimum))))
}

// disableProcesses kills, pauses or isolates each of targets.
func (i *injector) disableProcesses(targets []*process) (faults []*fault) {
	for _, target := range targets {
		if dropped := i.drawDirection(); i.random.IntN(3) == 0 && i.network != nil {
			faults = append(faults, i.partitionNetwork([]*process{target}, excludeProcesses(i.getProcesses(), target), dropped))
		} else {
			faults = append(faults, i.stopProcesses([]*process{target})...)
		}
	}
	return faults
}

// stopProcesses kills or pauses each of targets.
func (i *injector) stopProcesses(targets []*process) (faults []*fault) {
	for _, target := range targets {
		if i.random.IntN(2) == 0 {
			faults = append(faults, i.killProcess(target))
		} else {
			faults = append(faults, i.pauseProcess(target))
		}
	}
	return faults
}

// disableMinority takes out one node, then two more. Writes must continue, also past a failed client and gateway.
func (i *injector) disableMinority() {
	i.waitForReconnection()
	nodes := shuffleElements(i.random, i.nodes)
	i.disableProcesses(nodes[:1])
	i.sleepBetween(300*time.Millisecond, time.Second)
	i.disableProcesses(nodes[1:toleratedCount])
	i.sleepBetween(500*time.Millisecond, 2*time.Second)
	i.stopProcesses(slices.Concat(i.drawProcesses(i.clients, 1, 2), i.drawProcesses(i.gateways, 0, 1)))
	i.sleepBetween(time.Second, 3*time.Second)
}

// rotateMinority swaps three nodes that are behind for three that are current, so acknowledged writes show only 4 holders (P1, F3).
func (i *injector) rotateMinority() {
	nodes := shuffleElements(i.random, i.nodes)
	first := i.disableProcesses(nodes[:toleratedCount])
	i.sleepBetween(500*time.Millisecond, 2*time.Second)
	i.stopProcesses(i.drawProcesses(i.clients, 0, 2))
	i.disableProcesses(nodes[toleratedCount : 2*toleratedCount])
	i.undoFaults(first...)
	// In a long interval, the checker requires writes to succeed on the new set of 7.
	if i.random.IntN(3) == 0 {
		i.healFaults()
		i.waitForReconnection()
	}
	i.sleepBetween(time.Second, 2*time.Second)
}

// loseCommits leaves acknowledged writes with 4 reachable holders that never learn of the decision, beside 3 nodes
// that lack them. That looks like the writes of a crashed client, and must not be rolled back (P1).
func (i *injector) loseCommits() {
	nodes := shuffleElements(i.random, i.nodes)
	stragglers, lost, holders := nodes[:toleratedCount], nodes[toleratedCount:2*toleratedCount], nodes[2*toleratedCount:]
	returning := i.injectIntoEach(stragglers, i.killProcess)
	i.sleepBetween(500*time.Millisecond, time.Second)
	// These kills must fall into a burst of writes. The other 3 holders can then still complete a quorum of replies.
	i.runStep(i.waitForAnswer)
	returning = append(returning, i.killTogether(holders))
	i.sleep(50 * time.Millisecond)
	returning = append(returning, i.killTogether(slices.Concat(i.clients, i.gateways)))
	i.injectIntoEach(lost, i.killProcess)
	i.healFaults(returning...)
	i.sleepBetween(500*time.Millisecond, time.Second)
}

func (*injector) injectIntoEach(targets []*process, inject func(*process) *fault) (faults []*fault) {
	for _, target := range targets {
		faults = append(faults, inject(target))
	}
	return faults
}

// disableQuorum lasts long enough to expose a write that exceeds checker.RefusalLimit, also if its home gateway fails meanwhile.
func (i *injector) disableQuorum() {
	i.disableProcesses(i.drawProcesses(i.nodes, toleratedCount+1, toleratedCount+3))
	startTime, delay := record.GetTime(), time.Duration(i.random.Int64N(int64(checker.RefusalLimit)))
	i.sleep(delay)
	i.stopProcesses(i.drawProcesses(i.gateways, 0, 1))
	i.sleep(checker.RefusalLimit - delay)
	i.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
	// The checker needs a status call within the outage, and one that began before it can last for most of it.
	i.waitForStatusSince(startTime, hasHealth)
}

func (i *injector) disableFrontends() {
	i.disableProcesses(i.drawProcesses(i.gateways, 1, gatewayCount))
	i.sleepBetween(100*time.Millisecond, time.Second)
	i.disableProcesses(i.drawProcesses(i.clients, 1, workload.ClientCount-1))
	i.sleepBetween(500*time.Millisecond, 3*time.Second)
}

func (i *injector) disableControllers() {
	i.disableProcesses(i.drawProcesses(i.controllers, 1, controllerCount))
	i.sleepBetween(500*time.Millisecond, 2*time.Second)
	i.disableProcesses(i.drawProcesses(i.nodes, 0, toleratedCount))
	i.sleepBetween(time.Second, 3*time.Second)
}

// splitNetwork separates some processes of every role from most others. The rest reach both sides.
func (i *injector) splitNetwork() {
	side := slices.Concat(i.drawProcesses(i.nodes, 1, 5), i.drawProcesses(i.controllers, 0, 1),
		i.drawProcesses(i.gateways, 0, 2), i.drawProcesses(i.clients, 1, 2))
	others := excludeProcesses(i.getProcesses(), side...)
	i.partitionNetwork(side, i.drawProcesses(others, len(others)-4, len(others)), i.drawDirection())
	i.sleepBetween(time.Second, 4*time.Second)
}

// bridgeNetwork forms two sides that each reach 6 nodes. One client and 2 nodes reach both, so that client must be served (P6).
func (i *injector) bridgeNetwork() {
	i.waitForReconnection()
	nodes, gateways := shuffleElements(i.random, i.nodes), shuffleElements(i.random, i.gateways)
	clients := shuffleElements(i.random, i.clients)
	side, others := slices.Concat(nodes[:4], gateways[:2], clients[:1]), slices.Concat(nodes[4:8], gateways[2:], clients[1:3])
	i.partitionNetwork(side, others, bothDirections)
	i.sleepBetween(checker.RefusalLimit, checker.RefusalLimit+2*time.Second)
}

// interruptWrites lets the writes of some coordinators reach only some nodes, then stops them and some holders (F2).
func (i *injector) interruptWrites() {
	nodes, cutCount := shuffleElements(i.random, i.nodes), 1+i.random.IntN(record.MemberCount-2)
	coordinators := slices.Concat(i.drawProcesses(i.clients, 2, 3), i.drawProcesses(i.gateways, 1, 2))
	i.partitionNetwork(coordinators, nodes[:cutCount], outgoing)
	i.sleepBetween(20*time.Millisecond, 400*time.Millisecond)
	i.stopProcesses(coordinators)
	i.stopProcesses(i.drawProcesses(nodes[cutCount:], 0, 2))
	i.sleepBetween(500*time.Millisecond, 2*time.Second)
}

// loseDisk restarts node with image or an empty disk, while up to 3 others are down. P2 covers one such loss before repair.
func (i *injector) loseDisk(node *process, image string) {
	i.stopProcesses(i.drawProcesses(excludeProcesses(i.nodes, node), 0, toleratedCount))
	i.sleepBetween(0, time.Second)
	kill := i.killProcess(node)
	i.replaceDisk(node, image)
	i.undoFaults(kill)
	i.sleepBetween(200*time.Millisecond, 2*time.Second)
	i.healAllFaults()
	i.waitForRepair()
}

func (i *injector) wipeNode() { i.loseDisk(i.drawProcesses(i.nodes, 1, 1)[0], "") }

func (i *injector) restoreOldDisk() {
	node := i.drawProcesses(i.nodes, 1, 1)[0]
	i.copyDisks(node)
	i.sleepBetween(0, 1500*time.Millisecond)
	i.loseDisk(node, getImagePath(node))
}

// quiesce stops the load and waits for repair, because P2 covers several lost disks only once all 10 nodes are up to date.
func (i *injector) quiesce() {
	i.finishWrites(i.timedUploads)
	i.runStep(i.stopClients)
	i.waitForConvergence()
	i.isQuiescent = true
}

func (i *injector) resumeLoad() {
	i.isQuiescent = false
	i.runStep(i.startClients)
}

func (i *injector) wipeFourNodes() {
	i.quiesce()
	i.suspendPrunes()
	nodes := shuffleElements(i.random, i.nodes)[:record.MemberCount-record.ReadQuorum]
	for _, node := range nodes {
		i.killProcess(node)
		i.replaceDisk(node, "")
	}
	i.resumeLoad()
	i.sleepBetween(200*time.Millisecond, time.Second)
	i.healAllFaults()
	i.setRetention(record.Retention, workload.ListAllocations()...)
	i.waitForRepair()
}

func (i *injector) killEverything() { i.killTogether(i.getProcesses()) }

// disableEachRole starts each fault from a healthy cluster, and keeps it until the status must have shown it.
func (i *injector) disableEachRole() {
	gateways := i.drawProcesses(i.gateways, 1, gatewayCount)
	for _, targets := range [][]*process{gateways, i.drawProcesses(i.nodes, 1, 1), i.drawProcesses(i.controllers, 1, 1)} {
		i.waitUntilHealthy()
		if targets[0].role == roleGateway {
			i.injectIntoEach(targets, i.killProcess)
		} else {
			i.stopProcesses(targets)
		}
		i.waitForNewStatus()
		i.healAllFaults()
	}
}
