package checker

import (
	"math/big"
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// timedOperation is an operation that takes effect between its invocation and latestTime.
// If latestTime is record.Never, it is an optional write, which may also never take effect. All others are required.
type timedOperation struct {
	*record.Operation
	latestTime int64
}

// optionalWrite is a write with an unknown outcome, whose effect no response proves.
type optionalWrite struct {
	// Operation is a copy of original, which mergeUnobservedValues modifies.
	record.Operation
	original *record.Operation
	// equivalentIndex is the index of the preceding optional write with equal conditions and changes, or -1.
	equivalentIndex int
}

// prefix is the result of a legal order of some operations. Its bit sets are immutable.
type prefix struct {
	state modelState
	// ordered and applied are bit sets of indexes into search.required and search.optional.
	ordered, applied *big.Int
	// firstIndex is a lower bound of the indexes that are not in ordered.
	firstIndex int
	// lastStep is nil in the empty prefix.
	lastStep *orderStep
}

// orderStep is a node of a linked list of operations, in reverse order.
type orderStep struct {
	operation *record.Operation
	previous  *orderStep
}

func (p prefix) getOrder() (order []*record.Operation) {
	for step := p.lastStep; step != nil; step = step.previous {
		order = append(order, step.operation)
	}
	slices.Reverse(order)
	return order
}

type prefixKey struct {
	state   modelState
	ordered string
}

// search enumerates the legal prefixes of a history (the algorithm of Wing, Gong and Lowe).
// Each step is checked against the model and the real-time order, so it accepts only a linearizable history.
// Each of its four reductions explains why it discards no verdict: see markVisited, extendByRequired,
// extendByOptional and mergeUnobservedValues.
type search struct {
	// required and optional are sorted by invocation time.
	required []timedOperation
	optional []optionalWrite
	// visited has the applied sets with which each key was reached.
	visited map[prefixKey][]*big.Int
}

// findOrder returns a linearization of history, which is sorted by invocation time.
// If none exists, unordered is the first operation by whose latestTime no legal order exists. isDecided is false after timeout.
func findOrder(history []timedOperation, timeout time.Duration) (order []*record.Operation, unordered *record.Operation, isDecided bool) {
	s, deadline := newSearch(history), time.Now().Add(timeout)
	var furthest timedOperation
	// Iteration n visits the prefixes with n optional writes, so that markVisited sees each set before its supersets.
	for stack := []prefix{{ordered: new(big.Int), applied: new(big.Int)}}; len(stack) > 0; {
		var nextStack []prefix
		for len(stack) > 0 {
			if time.Now().After(deadline) {
				return nil, nil, false
			}
			current := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if !s.markVisited(current) {
				continue
			}
			candidates, earliest := s.findCandidates(current)
			if len(candidates) == 0 {
				return current.getOrder(), nil, true
			}
			if furthest.Operation == nil || earliest.latestTime > furthest.latestTime {
				furthest = earliest
			}
			successors, isExclusive := s.extendByRequired(current, candidates)
			stack = append(stack, successors...)
			if !isExclusive {
				nextStack = append(nextStack, s.extendByOptional(current, earliest.latestTime)...)
			}
		}
		stack = nextStack
	}
	return nil, furthest.Operation, true
}

func newSearch(history []timedOperation) *search {
	s := &search{visited: map[prefixKey][]*big.Int{}}
	for _, entry := range history {
		if entry.latestTime == record.Never {
			s.optional = append(s.optional, optionalWrite{*entry.Operation, entry.Operation, -1})
		} else {
			s.required = append(s.required, entry)
		}
	}
	s.mergeUnobservedValues(history)
	for index := range s.optional {
		write := &s.optional[index]
		for earlierIndex, earlier := range s.optional[:index] {
			if slices.Equal(earlier.Request.Conditions, write.Request.Conditions) && slices.Equal(earlier.Request.Changes, write.Request.Changes) {
				write.equivalentIndex = earlierIndex
			}
		}
	}
	return s
}

// mergeUnobservedValues gives one value to all optional puts whose value is in no response and no condition.
// The model compares a value ID only with 0 and with the IDs in responses and conditions, so no step's legality changes.
func (s *search) mergeUnobservedValues(history []timedOperation) {
	isObserved := map[uint64]bool{0: true}
	for _, entry := range history {
		for _, file := range entry.Response.Files {
			isObserved[file.ID] = true
		}
		for _, condition := range entry.Request.Conditions {
			isObserved[condition.ValueID] = true
		}
	}
	var merged record.Value
	for index := range s.optional {
		request := &s.optional[index].Request
		request.Changes = slices.Clone(request.Changes)
		for changeIndex, change := range request.Changes {
			if change.Kind == record.KindPut && !isObserved[change.Value.ID] {
				if merged.ID == 0 {
					merged = change.Value
				}
				request.Changes[changeIndex].Value = merged
			}
		}
	}
}

// markVisited records p, and returns false if a visited prefix has the same key and a subset of p.applied.
// No operation has to follow an optional write, and none has to be applied, so every completion of p also completes that prefix.
func (s *search) markVisited(p prefix) bool {
	key := prefixKey{p.state, string(p.ordered.Bytes())}
	var difference big.Int
	for _, applied := range s.visited[key] {
		if difference.AndNot(applied, p.applied).Sign() == 0 {
			return false
		}
	}
	s.visited[key] = append(s.visited[key], p.applied)
	return true
}

// findCandidates returns the indexes of the required operations that the real-time order allows after p,
// and the one with the least latestTime.
func (s *search) findCandidates(p prefix) (candidates []int, earliest timedOperation) {
	earliest.latestTime = record.Never
	for index := p.firstIndex; index < len(s.required) && s.required[index].Invoked <= earliest.latestTime; index++ {
		if p.ordered.Bit(index) == 0 {
			candidates = append(candidates, index)
			if s.required[index].latestTime < earliest.latestTime {
				earliest = s.required[index]
			}
		}
	}
	return candidates, earliest
}

// extendByRequired returns p extended by each legal candidate, the first invoked one last.
//
// If a read or a refused write is legal and reveals no version, it is the only successor and isExclusive is true.
// Any completion of p stays legal with that operation moved to its start: all its real-time predecessors are in p, and it changes no file.
// At its former position it could only reveal a version, and an unrevealed version allows every step that a revealed one allows.
func (s *search) extendByRequired(p prefix, candidates []int) (successors []prefix, isExclusive bool) {
	for _, index := range slices.Backward(candidates) {
		operation, state := s.required[index].Operation, p.state
		if !state.applyOperation(operation) {
			continue
		}
		successor := prefix{state, new(big.Int).SetBit(p.ordered, index, 1), p.applied, candidates[0], &orderStep{operation, p.lastStep}}
		if !mayBeApplied(operation) && state == p.state {
			return []prefix{successor}, true
		}
		successors = append(successors, successor)
	}
	return successors, false
}

// extendByOptional returns p extended by each legal optional write that was invoked by latestTime.
//
// Equivalent writes are applied in the order of invocation: the earlier one is allowed wherever the later one is,
// so any legal order can be permuted to that.
func (s *search) extendByOptional(p prefix, latestTime int64) (successors []prefix) {
	for index := range s.optional {
		write, state := &s.optional[index], p.state
		if write.Invoked > latestTime {
			break
		}
		isNext := p.applied.Bit(index) == 0 && (write.equivalentIndex < 0 || p.applied.Bit(write.equivalentIndex) == 1)
		// markVisited would discard a successor with an unchanged state.
		if isNext && state.applyOperation(&write.Operation) && state != p.state {
			successors = append(successors, prefix{
				state, p.ordered, new(big.Int).SetBit(p.applied, index, 1), p.firstIndex, &orderStep{write.original, p.lastStep},
			})
		}
	}
	return successors
}
