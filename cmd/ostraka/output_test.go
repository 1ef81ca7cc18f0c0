package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestNamesThatAreNotUTF8StayDistinct(t *testing.T) {
	require.Equal(t, "sc\\xe8ne \uFFFD", escapeText("sc\xe8ne \uFFFD"))
	entry := &client.Entry{FileInfo: client.FileInfo{Path: "sc\xe8ne", Attributes: map[string]string{"\xff": "\U0010FFE8"}}}
	encoded, err := marshalJSON([]any{entry})
	require.NoError(t, err)
	require.Contains(t, string(encoded), "sc\U0010FFE8ne")
	require.Contains(t, string(encoded), "\"\U0010FFFF\":\"\U0010FFF4\U0010FF8F\U0010FFBF\U0010FFA8\"")
	require.Equal(t, "sc\xe8ne", entry.Path)
}

func TestErrorKeepsOnlyItsOwnLineBreaks(t *testing.T) {
	err := errors.Join(fmt.Errorf("%w: %w", errors.New("a\nb"), errors.New("is a directory")), errors.New("second"))
	require.Equal(t, "a\\u000ab: is a directory\nsecond", escapeError(err))
}
