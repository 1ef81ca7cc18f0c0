package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/posixattr"
)

func TestLogOfAPathHasItsSymbolicLink(t *testing.T) {
	require.Equal(t, []string{"latest", "latest" + posixattr.LinkSuffix, "latest/"}, listStoredForms("latest"))
}
