package wire

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestMalformedWriteIsRefusedWithinItsOwnSize(t *testing.T) {
	const elementCount = 1 << 20
	attributes := history.Change{Kind: history.ChangePut, Attributes: make([]history.Attribute, elementCount)}
	for name, request := range map[string]*WriteRequest{
		"payloads":   {Payloads: make([][]byte, elementCount)},
		"conditions": {Operation: history.Operation{Conditions: make([]history.Condition, elementCount)}},
		"changes":    {Operation: history.Operation{Changes: make([]history.Change, history.MaxChanges)}},
		"attributes": {Operation: history.Operation{Changes: []history.Change{attributes}}},
	} {
		payload := codec.Encode(request)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := DecodeRequest(KindWrite, payload, MaxVersion)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, codec.ErrMalformed, name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(payload)), name)
	}
}
