package health

import (
	"context"
	"testing"
	"time"
)

// newShortContext is for a request that is repeated for as long as it is refused.
func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}
