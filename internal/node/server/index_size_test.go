package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexIsLargeFromAThirdOfItsDevice(t *testing.T) {
	require.Empty(t, describeIndexSize(299<<30, 900<<30))
	require.Empty(t, describeIndexSize(30<<20, 32<<20))
	require.Contains(t, describeIndexSize(300<<30, 900<<30)[0].Description, "300 GiB of the 900 GiB")
}
