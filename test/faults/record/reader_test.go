package record

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanMergesFilesInOrderOfTime(t *testing.T) {
	directory := t.TempDir()
	var writers []*Writer
	for _, name := range []string{"a", "b", "c"} {
		writer, err := NewWriter(directory, name)
		require.NoError(t, err)
		defer writer.Close()
		writers = append(writers, writer)
	}
	const requestCount = 5 * chunkSize
	for index := range requestCount {
		_, err := writers[index%len(writers)].Record(&Request{}, func() Response { return Response{Outcome: OutcomeOK} })
		require.NoError(t, err)
	}
	// A killed client leaves a request with a partial response.
	require.NoError(t, writers[0].Append(&Event{Request: &Request{}}))
	_, err := writers[0].file.WriteString(`{"time":`)
	require.NoError(t, err)

	var operations []*Operation
	require.NoError(t, Scan(directory, Visitor{OnInvoke: func(operation *Operation) { operations = append(operations, operation) }}))
	require.Len(t, operations, requestCount+1)
	for index, operation := range operations[:requestCount] {
		require.Equal(t, OutcomeOK, operation.Response.Outcome)
		require.LessOrEqual(t, operation.Invoked, operations[index+1].Invoked)
	}
	require.Equal(t, OutcomeUnknown, operations[requestCount].Response.Outcome)
	require.EqualValues(t, int64(Never), operations[requestCount].Returned)
}

func TestScanRefusesABadRecord(t *testing.T) {
	for expected, content := range map[string]string{
		"one machine":    `{"header":{"clock":"a"}}` + "\n" + `{"header":{"clock":"b"}}` + "\n",
		"a.jsonl:1":      "garbage\n{}\n",
		"has no request": `{"id":1,"response":{}}` + "\n",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(content), 0o600))
		require.ErrorContains(t, Scan(directory, Visitor{}), expected)
	}
}
