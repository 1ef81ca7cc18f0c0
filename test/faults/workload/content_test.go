package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/faults/record"
)

func TestEveryRangeRevealsItsSeed(t *testing.T) {
	const seed, size = 12345, 100
	content := makeContent(seed, 0, size)
	for offset := range int64(size - 2*wordSize) {
		request := &record.Request{Kind: record.KindGetRange, Offset: offset, Length: size}
		response := makeDataResponse(request, record.File{Value: record.Value{Size: size}}, content[offset:])
		require.Empty(t, response.Corruption)
		require.EqualValues(t, seed, response.Files[0].Seed)
	}
}

func TestWrongBytesAreCorruption(t *testing.T) {
	const size = 96
	for name, data := range map[string][]byte{
		"two values": append(makeContent(1, 0, size/2), makeContent(3, size/2, size/2)...),
		"swapped":    append(makeContent(1, size/2, size/2), makeContent(1, 0, size/2)...),
		"truncated":  makeContent(1, 0, size-1),
		"zeros":      make([]byte, size),
	} {
		response := makeDataResponse(&record.Request{Kind: record.KindGet}, record.File{Value: record.Value{Size: size}}, data)
		require.NotEmpty(t, response.Corruption, name)
	}
}

func TestAttributesOfAnotherValueAreCorruption(t *testing.T) {
	value := makeValue(1, 96, false)
	getCorruption := func(attributes map[string]string) string {
		return addAttributes(record.Response{Files: []record.File{{Value: value}}}, "", attributes).Corruption
	}
	require.Empty(t, getCorruption(makeAttributes("", value)))
	require.NotEmpty(t, getCorruption(makeAttributes("", makeValue(3, 96, false))))
	require.NotEmpty(t, getCorruption(nil))
}

func TestUnexpectedListingEntryIsCorruption(t *testing.T) {
	for _, name := range []string{"d/0", "d/1", "d/other"} {
		var response record.Response
		addListedFile(&response, record.Directory{Name: "d"}, "d/1", record.File{})
		require.Empty(t, response.Corruption)
		addListedFile(&response, record.Directory{Name: "d"}, name, record.File{})
		require.NotEmpty(t, response.Corruption, name)
	}
}
