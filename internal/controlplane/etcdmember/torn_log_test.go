package etcdmember

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTornLogRejoinsUnlessNoMajorityCouldAdmitIt(t *testing.T) {
	p := &PeerPort{Config: &Config{Peers: map[string]string{"a": "", "b": "", "c": ""}}}
	intact, torn := Positions{Position: 1}, Positions{Position: 1, HasTornLog: true}
	require.NoError(t, p.checkTornLog(intact, map[string]Positions{"b": torn}))
	require.ErrorIs(t, p.checkTornLog(torn, nil), errTornLog)
	require.ErrorIs(t, p.checkTornLog(torn, map[string]Positions{"b": intact}), errTornLog)
	require.NoError(t, p.checkTornLog(torn, map[string]Positions{"b": torn}))
	for _, nonvoter := range []Positions{{}, {Position: 1, IsRejoining: true}, {Position: 1, Reply: peerReply{HasLostState: true}}} {
		require.NoError(t, p.checkTornLog(torn, map[string]Positions{"b": intact, "c": nonvoter}))
	}
}
