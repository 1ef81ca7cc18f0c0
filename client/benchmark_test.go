package client_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// BenchmarkSequential measures one caller against real processes. Allocations are those of the client alone.
func BenchmarkSequential(b *testing.B) {
	config := clustertest.Start(b, clustertest.Options{Controllers: 1}).GetClientConfig()
	config.CacheBytes = new(int64(0))
	c, err := client.Open(b.Context(), config)
	require.NoError(b, err)
	defer c.Close()
	_, err = c.CreateAllocation(b.Context(), "film")
	require.NoError(b, err)
	allocation := c.Allocation("film")

	for _, size := range []int{4 << 10, 64 << 20} {
		content := clienttest.MakeContent("content", size)
		run := func(name string, operation func() error) {
			b.Run(fmt.Sprintf("%s/%dKiB", name, size>>10), func(b *testing.B) {
				b.ReportAllocs()
				b.SetBytes(int64(size))
				for b.Loop() {
					require.NoError(b, operation())
				}
			})
		}
		for name, skipsMD5 := range map[string]bool{"Put": false, "PutWithoutMD5": true} {
			run(name, func() error {
				_, err := allocation.Put(b.Context(), "file", bytes.NewReader(content), client.PutOptions{SkipMD5: skipsMD5})
				return err
			})
		}
		run("Open", func() error {
			file, err := allocation.Open(b.Context(), "file")
			if err == nil {
				_, err = file.WriteTo(io.Discard)
			}
			return err
		})
	}
}
