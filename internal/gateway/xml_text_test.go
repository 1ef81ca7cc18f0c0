package gateway

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzEscapedTextIsWellFormedAndReversible(f *testing.F) {
	for _, text := range []string{
		"a&<>]]>\t\r\n", "\x00\x01\x7f", "\xff\xe9a\xed\xa0\x80", "é\uFFFD\uFFFE\uFFFF", "\U0010FF01\U0010FFFF", "\xf4\x01",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed string
		require.NoError(t, xml.Unmarshal(append(appendEscapedText([]byte("<Key>"), text), "</Key>"...), &parsed))
		require.Equal(t, text, restoreSubstitutedBytes(parsed))
	})
}
