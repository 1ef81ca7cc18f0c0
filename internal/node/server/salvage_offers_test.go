package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOfferIsRepeatedOnceWhenAFullSuccessorGainsSpace(t *testing.T) {
	offer := pendingOffer{err: wire.GetReplyError(wire.StatusNoSpace, nil)}
	var results []bool
	for _, isLow := range []bool{true, true, false, false} {
		results = append(results, offer.observeSuccessor(&wire.InspectReply{MissingFragments: 1, LowSpace: isLow}))
	}
	require.Equal(t, []bool{false, false, true, false}, results)
}
