package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOriginSendsNoUndatedWriteBeforeClusterVersion4(t *testing.T) {
	b := newTestbed(t)
	b.router.config.GetClusterVersion = func() wire.Version { return 3 }
	b.gateways[0].clock = wire.ClockReading{ClockID: 7, Elapsed: time.Hour}
	b.requireCommit()
	require.Len(t, b.gateways[0].requests, 1)
	require.EqualValues(t, 7, b.getRequest(0, 0).SentBefore.ClockID)
}
