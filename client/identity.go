package client

import (
	"context"
	"fmt"
)

// GetIdentity returns an opaque string for the allocation that has the name now. It differs after the allocation is deleted and
// created again, and in another cluster. A program that stores versions keeps it with them, because each allocation counts from 0.
func (a *Allocation) GetIdentity(ctx context.Context) (string, error) {
	entry, err := a.beginCall().ResolveCurrentName(ctx)
	if err != nil {
		return "", a.wrapError("identify", "", err)
	}
	return fmt.Sprintf("%x-%x", entry.ID.AppendKey(nil), entry.CreatedAt.UnixNano()), nil
}
