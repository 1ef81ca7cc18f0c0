package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttributesCountTowardTheLimitOnTags(t *testing.T) {
	for document, expected := range map[string]int{`<a>"text"</a>`: 2, `<a b="" c=''/>`: 3, `<a b=">" c='"' d=""/>`: 4} {
		require.Equal(t, expected, countTagsAndAttributes([]byte(document)), document)
	}
}
