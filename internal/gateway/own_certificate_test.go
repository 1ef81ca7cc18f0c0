package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
)

func TestRefusalOfTheGatewaysCertificateDeniesNoUser(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, convertError(engine.TranslateError(engine.ErrDeniedByPeer)).status)
	require.Equal(t, http.StatusForbidden, convertError(engine.ErrReadOnly).status)
}
