package server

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
func (p positions) hasGeneration() bool { return p.Position > 0 || p.Generation != "" }

// selectGeneration omits the controllers that have another one.
func selectGeneration(answers map[string]positions, generation string) map[string]positions {
	selected := maps.Clone(answers)
	maps.DeleteFunc(selected, func(_ string, answer positions) bool {
		return answer.hasGeneration() && answer.Generation != generation
	})
	return selected
}

// findWitnessedPosition returns the highest position that any of answers has seen the named controller at.
func findWitnessedPosition(answers map[string]positions, name string) (position uint64) {
	for _, answer := range answers {
		position = max(position, answer.Witnessed[name])
	}
	return position
}

// agreeOnGeneration precedes the founding of a cluster, and takes the answers of all other controllers.
// One controller chooses, so that founders which start at once cannot disagree.
func (p *peerPort) agreeOnGeneration(answers map[string]positions) error {
	generation, isChosen := p.positions.load().Generation, false
	for _, answer := range answers {
		if answer.hasGeneration() {
			generation, isChosen = answer.Generation, true
		}
	}
	if !isChosen && generation == "" {
		if p.config.Name != slices.Min(slices.Collect(maps.Keys(p.config.Peers))) {
			return errNoGeneration
		}
		generation = rand.Text()
	}
	return p.positions.update(func(own *positions) { own.Generation = generation })
}
