package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestConfirmationSucceedsBesideSlowHolder(t *testing.T) {
	const slowNode = 4
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), lastSeven)
	for id := range cluster.NodeID(3) {
		f.Nodes[id+1].Store.SetSpaceLevel(kv.SpaceReserved)
	}
	f.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		if to == slowNode && request.GetKind() == wire.KindCheckStripes {
			f.Nodes[to].Pause()
			f.Clock.AfterFunc(300*time.Millisecond, f.Nodes[to].Resume)
		}
		return false
	}
	_, err := f.confirmStaged(blob)
	require.NoError(t, err)
}
