package engine

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestTrimmedBodyHoldsOnlyItsContent(t *testing.T) {
	head, _, err := (&bodyReader{source: iotest.HalfReader(strings.NewReader("small"))}).readHead()
	require.NoError(t, err)
	body := PreparedBody{payload: head}
	body.TrimBuffer()
	require.Equal(t, "small", string(body.payload))
	require.Less(t, cap(body.payload), 64)
}
