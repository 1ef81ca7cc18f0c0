package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestLargeRequestOfAUserIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	user := c.connectKey(c.createKey(api.KeyOptions{}), c.addresses...)
	_, err := user.ListAllocations(t.Context(), api.AllocationQuery{Prefix: strings.Repeat("a", maxUserRequestBytes)})
	require.ErrorIs(t, err, api.ErrInvalidArgument)
}

func TestUnreadRepliesLimitOnlyTheirKey(t *testing.T) {
	require.True(t, userReplyLimiter.TryAcquire("stalled", maxUserReplyBytes/2))
	defer userReplyLimiter.Release("stalled", maxUserReplyBytes/2)
	for name, expected := range map[string]int{"stalled": http.StatusServiceUnavailable, "other": http.StatusOK} {
		recorder := httptest.NewRecorder()
		writeReply(recorder, caller{Peer: security.Peer{Name: name}, kind: users}, []byte("{}"))
		require.Equal(t, expected, recorder.Code, name)
	}
}
