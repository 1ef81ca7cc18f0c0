package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// checkLineages takes each batch that was ever sent for the head of a node that has left its slot. Once the members have
// pruned its version, their lineage must release that node if and only if the batch was decided. It requires convergence.
func (g *placementGroup) checkLineages() {
	for _, model := range g.models {
		state := model.getLatest().state
		for _, hash := range slices.SortedFunc(maps.Keys(model.batches), func(a, b history.Hash) int { return bytes.Compare(a[:], b[:]) }) {
			batch := model.batches[hash]
			if state.Deleted || batch.Version > state.PrunedVersion {
				continue
			}
			isDecided := model.versions[batch.Version].batch.Hash == hash
			ballot := history.FindPrunedBallot(g.getMember(0).disk.Store, model.id, &state, batch.Version)
			if (ballot == batch.Ballot) != isDecided {
				g.failf("release: the lineage has ballot %v at version %d, and a batch of ballot %v has isDecided=%t",
					ballot, batch.Version, batch.Ballot, isDecided)
			}
			g.markIf(isDecided, markPrunedAncestorProven)
			g.markIf(!isDecided, markPrunedForkRefused)
		}
	}
}
