package spreading

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The violations.
var (
	ErrLoss = errors.New("a referenced blob is deleted")
	ErrLeak = errors.New("an unreferenced blob remains at rest")
)

// action changes nothing in a state that does not enable it.
type action struct {
	name  string
	apply func(*state)
}

// Check explores all states with relocationCount relocations, from 0 to 2. Two start from a local blob.
// An error has a shortest trace to the violation.
func Check(v Variant, relocationCount int) (stateCount int, err error) {
	type step struct{ parentIndex, actionIndex int32 }
	initial := ownerState{content: noCopy}
	if relocationCount == 2 {
		// With the save, the search has 10 million states.
		initial = ownerState{content: localCopy, hasLocalFragments: true, ranges: [remoteCopyCount]rangeState{savedCopy: rangeCollected}}
	}
	actions, states, steps := v.listActions(copyID(1+relocationCount)), []state{{committed: initial, tentative: initial}}, []step{{}}
	isVisited := map[state]bool{states[0]: true}
	next := new(state)
	for index := 0; index < len(states); index++ {
		if err := v.checkState(states[index]); err != nil {
			var trace []string
			for ; index > 0; index = int(steps[index].parentIndex) {
				trace = append(trace, actions[steps[index].actionIndex].name)
			}
			slices.Reverse(trace)
			return len(states), fmt.Errorf("%w: %s", err, strings.Join(trace, "; "))
		}
		for actionIndex, action := range actions {
			*next = states[index]
			if action.apply(next); *next != states[index] && !isVisited[*next] {
				isVisited[*next] = true
				states, steps = append(states, *next), append(steps, step{int32(index), int32(actionIndex)})
			}
		}
	}
	return len(states), nil
}

// makeProposal returns an action that appends a tentative batch to the owner's history, unless that has one.
func makeProposal(name string, apply func(*ownerState)) action {
	return action{"propose " + name, func(s *state) {
		if s.tentative == s.committed {
			apply(&s.tentative)
		}
	}}
}

func (v Variant) listActions(copyCount copyID) []action {
	actions := []action{
		{"commit", func(s *state) { s.committed = s.tentative }},
		{"roll back", func(s *state) { s.tentative = s.committed }},
		makeProposal("fallback", v.publishFallback),
		makeProposal("prune", (*ownerState).releaseContent),
	}
	// The catalog's actions multiply the states, and do not depend on the number of copies.
	if copyCount < remoteCopyCount {
		actions = append(actions, v.listCatalogActions()...)
	}
	for id := range copyCount {
		actions = append(actions, makeProposal(fmt.Sprint("seal of range ", id), func(o *ownerState) { o.sealRange(id) }))
		for kind := range messageKindCount {
			actions = append(actions, v.listMessageActions(kind, id)...)
		}
	}
	return actions
}

func (v Variant) listCatalogActions() []action {
	actions := []action{
		makeProposal("deletion of the owner", func(o *ownerState) { *o = ownerState{content: noCopy, isDeleted: true} }),
		{"restore controllers without the owner", func(s *state) { s.catalog = catalogState{lacksOwner: true, lacksDataAllocations: true} }},
		{"restore controllers without the data allocations", func(s *state) { s.catalog = catalogState{lacksDataAllocations: true} }},
		{"write the owner's tombstone", func(s *state) { s.catalog = catalogState{hasTombstone: true} }},
	}
	for location := range locationCount {
		actions = append(actions, action{fmt.Sprint("delete data allocation ", location), func(s *state) {
			s.isLocationDeleted[location] = s.isLocationDeleted[location] || v.mayDeleteLocations(s)
		}})
	}
	return actions
}

func (v Variant) listMessageActions(kind messageKind, id copyID) []action {
	name := fmt.Sprintf("%s %d", messageNames[kind], id)
	send := action{"send " + name, func(s *state) {
		if v.maySend(s, kind, id) {
			if s.sent[id] |= 1 << kind; kind == messageReserve && id != savedCopy {
				s.sources[id] = s.committed.content
			}
		}
	}}
	delivery := action{"apply " + name, func(s *state) { v.applyToCopy(&s.copies[v.getStoredID(id)], kind) }}
	if kind < messagePut {
		delivery = action{"propose " + name, func(s *state) {
			if s.tentative == s.committed {
				v.applyToOwner(&s.tentative, kind, id, s.sources[id])
			}
		}}
	}
	return []action{send, {delivery.name, func(s *state) {
		if s.isSent(kind, id) {
			delivery.apply(s)
		}
	}}}
}

// checkState checks s, and the state that the collector alone reaches from it.
func (v Variant) checkState(s state) error {
	content := s.committed.content
	if (content < remoteCopyCount && !s.isStored(v.getStoredID(content))) || (content == localCopy && !s.committed.hasLocalFragments) {
		return ErrLoss
	}
	if s.committed.hasLocalFragments && content != localCopy {
		return ErrLeak
	}
	v.runCollector(&s)
	for id := range remoteCopyCount {
		if s.isStored(id) && id != v.getStoredID(content) {
			return ErrLeak
		}
	}
	return nil
}

// runCollector rolls back the tail, lets every range expire, and does all of the collector's work.
func (v Variant) runCollector(s *state) {
	for id := range remoteCopyCount {
		s.committed.sealRange(id)
		s.tentative = s.committed
		for kind := messageDelete; kind < messageKindCount; kind++ {
			if v.maySend(s, kind, id) {
				v.applyToCopy(&s.copies[v.getStoredID(id)], kind)
			}
		}
	}
	if v.mayDeleteLocations(s) {
		s.isLocationDeleted = [locationCount]bool{true, true}
	}
}
