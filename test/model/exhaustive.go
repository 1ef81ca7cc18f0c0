package main

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
)

// The exhaustive search runs ballots one after another. That loses no interleaving of
// ballots: a member processes them in ascending order, and steps of different members commute.
// It checks agreement and the visibility of decided batches; it tracks no fragments.
// In mode mixed, each new batch is narrow in one successor state and wide in another.

// packedReplica is history<<8 | certificate ballot<<4 | certificate version.
type packedReplica uint16

func packReplica(r replica) packedReplica {
	return packedReplica(r.history)<<8 | packedReplica(r.certificate.ballot)<<4 | packedReplica(r.certificate.version)
}

func (p packedReplica) unpackReplica() replica {
	history := batchSet(p >> 8)
	return replica{history: history, fragments: history, extras: history, committed: genesis,
		certificate: certificate{ballot(p >> 4 & 15), int32(p & 15)}}
}

type searchState struct {
	members                       [N]packedReplica // sorted: the symmetry reduction
	chains                        [8]uint8
	batchCount, ballot            uint8
	kept, covered, chain, decided uint8 // batch sets of the current ballot, and the decided chain
	wide                          uint8 // batch set
}

// visitedSet is a concurrent set of states.
type visitedSet struct {
	seed   maphash.Seed
	shards [1024]struct {
		sync.Mutex
		states map[searchState]struct{}
	}
}

// searchWorker expands its share of one breadth-first level.
type searchWorker struct {
	variant
	pipelineDepths []int // number of new batches of each ballot
	visited        *visitedSet
	discovered     []searchState
	violation      string
}

func (e *searchWorker) addState(s searchState) {
	slices.Sort(s.members[:])
	shard := &e.visited.shards[maphash.Comparable(e.visited.seed, s)%uint64(len(e.visited.shards))]
	shard.Lock()
	defer shard.Unlock()
	if shard.states == nil {
		shard.states = map[searchState]struct{}{}
	}
	if _, found := shard.states[s]; !found {
		shard.states[s] = struct{}{}
		e.discovered = append(e.discovered, s)
	}
}

// visitReplySets calls visit once for each multiset of at least K replies from members.
func visitReplySets(members []packedReplica, replies []replica, visit func([]replica)) {
	if len(replies)+len(members) < K {
		return
	}
	if len(members) == 0 {
		visit(replies)
		return
	}
	visitReplySets(members[1:], append(replies, members[0].unpackReplica()), visit)
	skipped := 1
	for skipped < len(members) && members[skipped] == members[0] {
		skipped++
	}
	visitReplySets(members[skipped:], replies, visit)
}

// listPlans returns every plan that a recovery can reach in s. With replacements, K replies
// suffice. With amnesia, one reply is the empty state or the state of any member.
// With wide batches, K replies without the amnesiac's also come with N-K joining members,
// and the holders lack their fragments up to any version, which covers those batches.
func (e *searchWorker) listPlans(s *searchState) (plans []recoveryPlan) {
	chains := make([]batchSet, s.batchCount)
	for i := range chains {
		chains[i] = batchSet(s.chains[i])
	}
	wide := batchSet(s.wide)
	addPlan := func(replies []replica, joiningCount int) (hasTwoHolderVerdict bool) {
		plan := planRecovery(replies, joiningCount, chains, wide, wide, &e.variant)
		if result := (recoveryPlan{kept: plan.kept, covered: plan.covered}); !plan.blocked && !slices.Contains(plans, result) {
			plans = append(plans, result)
		}
		return plan.hasTwoHolderVerdict
	}
	visit := func(replies []replica, joiningCount int) {
		if len(replies) < W && e.replacements == 0 {
			return
		}
		for version := 1; addPlan(replies, joiningCount) && version < len(chains); version++ {
			for i := range replies {
				replies[i].extras &^= replies[i].history.getPrefix(version)
			}
		}
		for i := range replies {
			replies[i].extras = replies[i].history
		}
	}
	buffer := make([]replica, 0, N+1)
	visitReplySets(s.members[:], buffer, func(replies []replica) {
		if visit(replies, 0); len(replies) == K && e.mode != narrowOnly {
			visit(replies, N-K)
		}
	})
	if e.amnesia {
		for _, reverted := range slices.Compact(append([]packedReplica{packReplica(makeEmptyReplica(true))}, s.members[:]...)) {
			visitReplySets(s.members[:], append(buffer, reverted.unpackReplica()), func(replies []replica) {
				if len(replies) <= N {
					visit(replies, 0)
				}
			})
		}
	}
	return plans
}

func (e *searchWorker) expandState(s searchState) {
	chain, kept, covered := batchSet(s.chain), batchSet(s.kept), batchSet(s.covered)
	fastQuorum := N
	if e.rules.has(fastPathNine) {
		fastQuorum = N - 1
	} else if e.rules.has(decideWithoutCertificate) {
		fastQuorum = W
	}
	certifiable := covered
	for version := 1; version <= chain.getVersion(); version++ {
		prefix, holderCount, certificateCount := chain.getPrefix(version), 0, 0
		for _, p := range s.members {
			if r := p.unpackReplica(); r.history.hasAll(prefix) {
				holderCount++
				if r.certificate.ballot == ballot(s.ballot) && int(r.certificate.version) >= version {
					certificateCount++
				}
			}
		}
		if head := batchSet(1) << prefix.getHead(); holderCount >= W || batchSet(s.wide).hasAll(head) && certifiable.hasAll(prefix&^head) {
			certifiable |= prefix
		}
		if certificateCount >= W || e.hasFastPath() && holderCount >= fastQuorum && !kept.hasAll(prefix) {
			s.decided |= uint8(prefix)
		}
		if batchSet(s.decided).hasAll(prefix) && holderCount < W {
			e.violation = fmt.Sprintf("visibility: decided chain %v has %d holders", prefix, holderCount)
		}
	}
	decided := batchSet(s.decided)

	// Steps of one member in the current ballot.
	for i, p := range s.members {
		if i > 0 && p == s.members[i-1] {
			continue
		}
		addStep := func(merged, certified batchSet) {
			r, next := p.unpackReplica(), s
			r.mergeChain(merged, e.rules)
			if certified != 0 {
				r.storeCertificate(certificate{ballot(s.ballot), int32(certified.getVersion())})
			}
			if next.members[i] = packReplica(r); next.members[i] != p {
				e.addState(next)
			}
		}
		for version := 1; version <= chain.getVersion(); version++ {
			prefix := chain.getPrefix(version)
			if !kept.hasAll(prefix) && e.mode == wideOnly {
				addStep(prefix, prefix) // Accept
			} else if !kept.hasAll(prefix) {
				addStep(prefix, covered) // Accept; with the next step, an Accept with a longer certificate
			}
			if e.mode != wideOnly && certifiable.hasAll(prefix) && (prefix.hasAll(covered) || e.rules.has(shortCertificate)) &&
				p.unpackReplica().history.hasAll(prefix) {
				addStep(prefix, prefix) // Certify
			}
			if decided.hasAll(prefix) {
				addStep(prefix, 0) // ballot-free copy, then a crash that loses committed
			}
		}
	}

	// The recovery of the next ballot.
	isLast := int(s.ballot) == len(e.pipelineDepths)
	if isLast && decided == genesis {
		return
	}
	for _, plan := range e.listPlans(&s) {
		if !plan.kept.hasAll(decided) {
			e.violation = fmt.Sprintf("agreement: ballot %d keeps %v; decided is %v", s.ballot+1, plan.kept, decided)
		}
		if !isLast {
			next := s
			next.kept, next.covered, next.chain = uint8(plan.kept), uint8(plan.covered), uint8(plan.kept)
			for range e.pipelineDepths[s.ballot] {
				next.chain |= 1 << next.batchCount
				next.chains[next.batchCount] = next.chain
				next.batchCount++
			}
			next.ballot++
			for choice := range uint8(1) << e.pipelineDepths[s.ballot] {
				isAllWide := choice == 1<<e.pipelineDepths[s.ballot]-1
				if e.mode == mixed || e.mode == narrowOnly && choice == 0 || e.mode == wideOnly && isAllWide {
					next.wide = s.wide | choice<<s.batchCount
					e.addState(next)
				}
			}
		}
	}
}

// searchExhaustively explores len(pipelineDepths) complete ballots and the recovery of one more.
// The sum of pipelineDepths must be at most 7.
func searchExhaustively(v variant, pipelineDepths []int, workerCount int) (stateCount int, violation string) {
	visited := &visitedSet{seed: maphash.MakeSeed()}
	initial := searchState{chains: [8]uint8{1}, batchCount: 1, kept: 1, covered: 1, chain: 1, decided: 1}
	for slot := range N {
		initial.members[slot] = packReplica(makeEmptyReplica(true))
	}
	for level := []searchState{initial}; len(level) > 0 && violation == ""; {
		stateCount += len(level)
		workers := make([]searchWorker, workerCount)
		var running sync.WaitGroup
		for index := range workers {
			workers[index] = searchWorker{variant: v, pipelineDepths: pipelineDepths, visited: visited}
			running.Add(1)
			go func() {
				defer running.Done()
				for i := index; i < len(level); i += workerCount {
					workers[index].expandState(level[i])
				}
			}()
		}
		running.Wait()
		level = nil
		for _, worker := range workers {
			level, violation = append(level, worker.discovered...), max(violation, worker.violation)
		}
	}
	return stateCount, violation
}
