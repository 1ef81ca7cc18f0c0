//go:build linux

package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRemainingNamesOfAPath(t *testing.T) {
	for _, c := range []struct{ path, parentName, name, expected string }{
		{"/mnt/film/shots/a/cut.edl", "", "shots", "shots/a/cut.edl"},
		{"./a//b/./c/", "", "a", "a/b/c"},
		{"v1/a/v1/cut.edl", "a", "v1", "v1/cut.edl"},
		{"a/b/../c", "", "a", "a/b"},
		{"link/cut.edl", "", "target", ""},
	} {
		assert.Equal(t, c.expected, strings.Join(findRemainingNames(c.path, c.parentName, c.name), "/"), "%+v", c)
	}
}
