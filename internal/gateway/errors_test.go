package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestPrunedVersionDoesNotDenyItsKey(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, convertError(client.ErrVersionPruned).status)
}
