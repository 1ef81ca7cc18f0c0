package resource

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemorySizeIsTheLowestLimit(t *testing.T) {
	root := fstest.MapFS{
		"sys/fs/cgroup/system.slice/memory.max":              {Data: []byte("2000\n")},
		"sys/fs/cgroup/system.slice/node.service/memory.max": {Data: []byte("max\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes":         {Data: []byte("3000\n")},
	}
	for memberships, expected := range map[string]int64{
		"": 5000, "0::/\n": 5000, "0::/system.slice/node.service\n": 2000, "5:cpu:/other\n4:memory:/container\n0::/\n": 3000,
	} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(memberships)}
		require.Equal(t, expected, applyCgroupLimits(root, 5000), memberships)
	}
	require.Positive(t, GetMemorySize())
}
