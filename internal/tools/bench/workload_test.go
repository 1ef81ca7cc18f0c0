package bench

import (
	"bytes"
	"compress/flate"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestDrawsFollowStudioMix(t *testing.T) {
	const drawCount = 100_000
	config := NewConfig()
	studio, random := newWorkload(&config), rand.New(rand.NewPCG(1, 1))
	var operationCounts [operationCount]int
	var sizes []int64
	rankCounts := make([]float64, config.AllocationCount)
	for range drawCount {
		operationCounts[studio.drawOperation(random)]++
		rankCounts[studio.drawLocation(random, Get).allocation]++
		sizes = append(sizes, studio.drawSize(random))
	}
	for operation, weight := range config.Mix {
		require.InEpsilon(t, weight*drawCount/100, operationCounts[operation], 0.05)
	}
	require.InEpsilon(t, math.Pow(10, 0.99), rankCounts[0]/rankCounts[9], 0.1)
	slices.Sort(sizes)
	require.InEpsilonSlice(t, []int64{1 << 10, 4 << 10, 64 << 10}, []int64{sizes[0], sizes[drawCount/2], sizes[drawCount-1]}, 0.02)
}

func TestDrawnKeyHasGrant(t *testing.T) {
	for _, keyCount := range []int{1, 3, 7, 16} {
		config := NewConfig()
		config.AllocationCount, config.KeyCount = 7, keyCount
		studio, random, usedKeys := newWorkload(&config), rand.New(rand.NewPCG(1, 1)), map[int]bool{}
		for index := range uint32(700) {
			keyIndex := studio.drawKeyIndex(random, index%7)
			require.Contains(t, studio.listGrantedAllocations(keyIndex), studio.allocationNames[index%7])
			usedKeys[keyIndex] = true
		}
		require.Len(t, usedKeys, keyCount)
	}
}

func TestContentIsUniqueIncompressibleAndVerifiable(t *testing.T) {
	var data bytes.Buffer
	for sequence := range uint32(2) {
		described := descriptor{sequence: sequence, size: 3*blockSize + 5}
		var body verifier
		_, err := io.Copy(io.MultiWriter(&data, &body),
			iotest.HalfReader((&content{header: described.encode(), size: described.size}).newReader()))
		require.NoError(t, err)
		received, isIntact := body.getDescriptor()
		require.True(t, isIntact)
		require.Equal(t, described, received)
	}
	require.Equal(t, 1, bytes.Count(data.Bytes(), data.Bytes()[100:116]))
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = compressor.Write(data.Bytes())
	require.NoError(t, compressor.Close())
	require.InEpsilon(t, data.Len(), compressed.Len(), 0.001)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	config := NewConfig()
	require.NoError(t, config.Validate())
	require.ErrorContains(t, config.Mix.Set("get=1,copy=2"), `"copy=2"`)
	config.MinSize, config.ZipfExponent, config.GeneratorCount = 1, math.NaN(), 2
	for _, expected := range []string{"minimum size 1", "Zipf exponent NaN", "common run ID"} {
		require.ErrorContains(t, config.Validate(), expected)
	}
}
