package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/history"
)

// PruneHistory does at once what members do after the retention period.
func PruneHistory(ctx context.Context, allocation *Allocation, version uint64) error {
	var m mutation
	m.addChange(history.Change{Kind: history.ChangePrune, Version: version})
	_, err := allocation.commitMutation(ctx, &m)
	return err
}
