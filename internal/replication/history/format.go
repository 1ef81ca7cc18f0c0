package history

// Format selects the rules by which a batch is applied. Formats 1 and 2 have the value 0.
type Format = uint64

// CurrentFormat is that of every new batch. An allocation's first such batch upgrades it.
const CurrentFormat Format = 3

// isLegacy reports whether the batch is of format 1 or 2. Such a batch is still applied from a stored tail, and by a straggler.
// Its results, keys and values must equal those that its release computed, because the digest covers them.
func (a *applier) isLegacy() bool { return a.state.Format == 0 }

// convertLegacyFields sets the explicit fields for which a decoded batch of format 2 has other encodings.
func (b *Batch) convertLegacyFields() {
	for index := range b.Operations {
		changes, conditions := b.Operations[index].Changes, b.Operations[index].Conditions
		if len(changes) == 1 && changes[0].Kind == ChangePrune && len(conditions) == 1 && conditions[0].Kind == ConditionOtherPathsUnchanged {
			b.Operations[index].MarkExpiry(conditions[0].Version)
		}
	}
}
