package wire_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestEveryKindHasARow(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "kinds.go", nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	constantCount := 0
	for node := range ast.Preorder(file) {
		if constant, isValue := node.(*ast.ValueSpec); isValue && strings.HasPrefix(constant.Names[0].Name, "Kind") {
			constantCount++
		}
	}
	require.Len(t, wire.ListKinds(), constantCount)
}

func TestRowsAgreeWithTheirTypes(t *testing.T) {
	names := map[string]bool{}
	for _, kind := range wire.ListKinds() {
		message := wire.GetMessage(kind)
		require.Equal(t, kind, message.NewRequest().GetKind(), message.Name)
		require.NotContains(t, names, message.Name)
		names[message.Name] = true

		// A node checks the sender of these services, and not a grant.
		isBackground := message.Service >= wire.ServiceRepair && message.Service <= wire.ServiceCollection
		require.Equal(t, isBackground, message.Access == wire.AccessNode, message.Name)
		if message.Service == wire.ServiceReplica {
			require.Contains(t, []wire.Access{wire.AccessRead, wire.AccessWrite}, message.Access, message.Name)
			require.Implements(t, (*wire.AllocationRequest)(nil), message.NewRequest())
			require.EqualValues(t, wire.StatusDenied, codec.Encode(message.MakeRefusal(wire.StatusDenied))[0], message.Name)
		}
	}
}

func TestLatencyCategories(t *testing.T) {
	require.Equal(t, wire.CategoryRead, wire.GetLatencyCategory(wire.ClassForeground, &wire.Read{}))
	require.Equal(t, wire.CategoryWrite, wire.GetLatencyCategory(wire.ClassForeground, &wire.Accept{}))
	require.Equal(t, wire.CategoryUnmeasured, wire.GetLatencyCategory(wire.ClassForeground, &wire.Read{MinVersion: 1}))
	require.Equal(t, wire.CategoryUnmeasured, wire.GetLatencyCategory(wire.ClassBulk, &wire.WriteRequest{}))
}

func FuzzDecodeRequest(f *testing.F) {
	for _, kind := range wire.ListKinds() {
		f.Add(uint8(kind), newSample(wire.GetMessage(kind).NewRequest()).encode(wire.MaxVersion))
	}
	f.Add(uint8(0), []byte{})
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		request, err := wire.DecodeRequest(wire.Kind(kind), payload, wire.MaxVersion)
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.EqualValues(t, kind, request.GetKind())
		}
	})
}
