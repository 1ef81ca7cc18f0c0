package history

import (
	"math/rand/v2"
	"strings"
)

// generator draws operations and queries from small domains, so that they collide.
type generator struct {
	random  *rand.Rand
	replica *testReplica
	// sent holds earlier operations, to repeat.
	sent []Operation
	// snapshotVersions is nil unless the generator uses snapshots. It has each version for which one was requested.
	snapshotVersions []uint64
	// usesMounts adds range writes, locks and conditions on leases.
	usesMounts bool
}

func newGenerator(seed uint64, replica *testReplica) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), replica: replica}
}

func chooseElement[T any](g *generator, elements ...T) T {
	return elements[g.random.IntN(len(elements))]
}

func (g *generator) drawOneIn(count int) bool { return g.random.IntN(count) == 0 }

func (g *generator) generatePrefix() string {
	var prefix strings.Builder
	for range chooseElement(g, 0, 1, 1, 1, 2) {
		prefix.WriteString(chooseElement(g, "a", "/", "\x00", "\xff", "\x00\x01"))
	}
	return prefix.String()
}

func (g *generator) generatePath() string {
	return g.generatePrefix() + chooseElement(g, "a", "\x00", "\xff")
}

// generateVersion returns a recent version, which may be above the head.
func (g *generator) generateVersion(state *State) uint64 {
	return state.Head.Version + 1 - min(state.Head.Version+1, g.random.Uint64N(chooseElement[uint64](g, 3, 12, 50)))
}

func (g *generator) generateBlobSequence(state *State) uint64 { return 1 + g.generateVersion(state) }

func (g *generator) generateContent(state *State) Content {
	if g.drawOneIn(3) {
		content := makeStagedContent(g.generateBlobSequence(state), MinPartSize)
		content.ETag = makeETag("A")
		return content
	}
	return makeInlineContent(chooseElement(g, "", "A", "A", "BB"))
}

// generateChange sets every field, so it also checks that each kind ignores the fields that it does not use.
func (g *generator) generateChange(state *State) Change {
	change := Change{
		Kind: chooseElement(g, ChangePut, ChangePut, ChangePutPart, ChangeKind(1+g.random.IntN(int(ChangePrune))),
			ChangeKind(1+g.random.IntN(int(ChangePrune)))),
		Path: g.generatePath(), Source: g.generatePath(), Content: g.generateContent(state),
		IgnoreAbsent: g.drawOneIn(2), ReplaceAttributes: g.drawOneIn(2),
		Attributes: chooseElement(g, nil, nil, []Attribute{{"key", "value"}}),
		Version:    g.generateVersion(state), Blob: makeID(g.generateBlobSequence(state)),
		Upload: makeID(1), PartNumber: 1 + g.random.Uint32N(2),
		Offset: g.random.Int64N(2), Length: chooseElement[int64](g, ToEnd, ToEnd, 1),
		Parts:    []CompletedPart{{1, makeETag("A")}, {2, makeETag("A")}}[:1+g.random.IntN(2)],
		Settings: SettingsUpdate{LastWriterWins: new(g.drawOneIn(2)), QuotaBytes: new(chooseElement[int64](g, 0, 0, 8*MinPartSize))},
	}
	if g.snapshotVersions != nil {
		g.addSnapshotUse(&change, state)
	}
	if g.usesMounts {
		g.addMountUse(&change)
	}
	if changeKinds[change.Kind].isPrefix {
		change.Path, change.Source = g.generatePrefix(), g.generatePrefix()
	}
	if change.Kind.hasField(fieldUpload) {
		change.Path = chooseElement(g, "a", "a\x00")
	}
	return change
}

func (g *generator) generateOperation(state *State) Operation {
	if len(g.sent) > 0 && g.drawOneIn(8) {
		return chooseElement(g, g.sent[max(0, len(g.sent)-chooseElement(g, 3, 200)):]...)
	}
	// Only a committed version is known, because the tail can be undone.
	operation := g.replica.newOperation()
	operation.BaseVersion = chooseElement(g, NoBaseVersion, state.Head.Version, g.generateVersion(state))
	for range chooseElement(g, 1, 1, 1, 2, 4) {
		operation.Changes = append(operation.Changes, g.generateChange(state))
	}
	if g.drawOneIn(6) {
		kind := ConditionKind(1 + g.random.IntN(int(ConditionAllocationVersion)))
		operation.Conditions = []Condition{{Kind: kind, Path: g.generatePath(), Version: g.generateVersion(state), ETag: makeETag("A")}}
	}
	if g.usesMounts && g.drawOneIn(6) {
		operation.Conditions = []Condition{{Kind: ConditionLease, FileID: 1, Lease: 1 + g.random.Uint64N(3), Version: g.random.Uint64N(3)}}
	}
	g.sent = append(g.sent, operation)
	return operation
}

func (g *generator) generateOperations(state *State) (operations []Operation) {
	for range g.random.IntN(6) {
		operations = append(operations, g.generateOperation(state))
	}
	return operations
}

func (g *generator) generateQuery(state *State) Query {
	query := Query{Kind: QueryFile, Path: g.generatePath(), AtVersion: g.drawOneIn(2), Version: g.generateVersion(state)}
	if g.drawOneIn(2) {
		query.Kind, query.Path, query.Limit = QueryList, g.generatePrefix(), g.random.Uint32N(5)
		query.Delimiter = chooseElement(g, "", "", "/", "\x00", "\xff", "a\x00")
		query.StartAfter = chooseElement(g, "", g.generatePrefix(), g.generatePath())
	}
	return query
}
