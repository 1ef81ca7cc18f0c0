package etcdmember

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"
)

// Controllers that start empty, or from a sole survivor, begin a new Raft log. A disk with an earlier log must not take part in it:
// Raft would elect the longer log, and then panic on the entries that the others have committed. So each log has a random
// generation, positions are compared only within one, and the generation of a majority prevails.

var (
	errOtherGeneration = errors.New("data directory has another Raft log than the other controllers, which were restored without it")
	errNoGeneration    = errors.New("the controller with the first name has yet to choose the generation of the new Raft log")
)

// hasGeneration is also true for a log of release 0.1.0, whose generation is the empty string.
func (p Positions) hasGeneration() bool { return p.Position > 0 || p.Generation != "" }

// selectGeneration omits the controllers that have another one.
func selectGeneration(answers map[string]Positions, generation string) map[string]Positions {
	selected := maps.Clone(answers)
	maps.DeleteFunc(selected, func(_ string, answer Positions) bool {
		return answer.hasGeneration() && answer.Generation != generation
	})
	return selected
}

// findObservedPosition returns the highest position that any of answers has seen the named controller at.
func findObservedPosition(answers map[string]Positions, name string) (position uint64) {
	for _, answer := range answers {
		position = max(position, answer.Observed[name])
	}
	return position
}

// agreeOnGeneration precedes the founding of a cluster, and takes the answers of all other controllers.
// One controller chooses, so that founders which start at once cannot disagree.
func (p *PeerPort) agreeOnGeneration(answers map[string]Positions) error {
	generation, isChosen := p.Positions.Load().Generation, false
	for _, answer := range answers {
		if answer.hasGeneration() {
			generation, isChosen = answer.Generation, true
		}
	}
	if !isChosen && generation == "" {
		if p.Config.Name != slices.Min(slices.Collect(maps.Keys(p.Config.Peers))) {
			return errNoGeneration
		}
		generation = rand.Text()
	}
	return p.Positions.Update(func(own *Positions) { own.Generation = generation })
}
