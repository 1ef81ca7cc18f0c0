package audit

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"
)

func openTestLog(t testing.TB, path string, maxBacklog int64) *Log {
	log, err := openWithLimit(path, "node-0", slog.New(slog.DiscardHandler), maxBacklog)
	require.NoError(t, err)
	return log
}

func searchLogs(t *testing.T, filter Filter, paths ...string) *SearchResult {
	result, err := Search(paths, filter)
	require.NoError(t, err)
	return result
}

func waitUntil(t *testing.T, condition func() bool) {
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func TestRotationLosesNoRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log, paths := openTestLog(t, path, defaultMaxBacklog), []string{path}
	for round := range 4 {
		var writers sync.WaitGroup
		for range 100 {
			writers.Go(func() { log.Append(&Record{Action: ActionWrite}) })
		}
		paths = append(paths, fmt.Sprint(path, ".", round))
		require.NoError(t, os.Rename(path, paths[round+1]))
		writers.Wait()
		log.Append(&Record{Action: ActionWrite})
		waitUntil(t, func() bool { _, err := os.Stat(path); return err == nil })
	}
	require.NoError(t, log.Close())
	result := searchLogs(t, Filter{Action: ActionWrite}, paths...)
	require.Len(t, result.Records, 404)
	require.Empty(t, result.Warnings)
}

func TestNamesStayText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, defaultMaxBacklog)
	names := []string{"a\n{\"action\":\"admin\"}", "\x1b[2J\x7f", "\u009b2J", "\u202egnp.exe", "\xff", "\xfe", "\U0010FFFF", "größe 日本"}
	for _, name := range names {
		log.Append(&Record{Action: ActionRead, Path: name})
	}
	require.NoError(t, log.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, len(names)+2, strings.Count(string(content), "\n"))
	require.False(t, strings.ContainsFunc(string(content), func(c rune) bool { return c != '\n' && !unicode.IsGraphic(c) }))
	for _, name := range names {
		records := searchLogs(t, Filter{Path: name}, path).Records
		require.Len(t, records, 1)
		require.Equal(t, name, records[0].Path)
	}
}

func TestFailingLogRefusesRequestsAndAccountsForEach(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "logs")
	require.NoError(t, os.Mkdir(directory, 0o700))
	path := filepath.Join(directory, "log")
	log := openTestLog(t, path, 4096)
	waitUntil(t, func() bool { return log.backlog.Load() == 0 })
	require.NoError(t, os.RemoveAll(directory))
	log.Append(&Record{Action: ActionInspect})
	waitUntil(t, func() bool { return len(log.ListFindings()) == 1 })
	require.Contains(t, log.ListFindings()[0].Description, "no such file or directory")
	require.NoError(t, log.AdmitRequest())

	const recordCount = 200
	for range recordCount {
		log.Append(&Record{Action: ActionWrite})
	}
	require.ErrorIs(t, log.AdmitRequest(), ErrBacklogFull)
	require.NoError(t, os.Mkdir(directory, 0o700))
	waitUntil(t, func() bool { return len(log.ListFindings()) == 0 })
	require.NoError(t, log.AdmitRequest())
	require.NoError(t, log.Close())

	written := searchLogs(t, Filter{Action: ActionWrite}, path)
	require.NotEmpty(t, written.Records)
	require.Len(t, written.Warnings, 1)
	require.Contains(t, written.Warnings[0], fmt.Sprintf(": %d requests have no record", recordCount-len(written.Records)+1))
}

func TestCloseReportsUnwrittenRecords(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, filepath.Join(directory, "log"), defaultMaxBacklog)
	waitUntil(t, func() bool { return log.backlog.Load() == 0 })
	require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "moved")))
	log.Append(&Record{Action: ActionWrite})
	require.ErrorContains(t, log.Close(), "the audit log lacks")
}

func TestOpenEndsATornLineAndRefusesASecondProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(path, []byte(`{"action":"read"}`+"\n"+`{"time":"20`), 0o600))
	log := openTestLog(t, path, defaultMaxBacklog)
	_, err := Open(path, "node-1", nil)
	require.ErrorContains(t, err, "no other process may use")
	_, err = Open(os.DevNull, "node-1", nil)
	require.ErrorContains(t, err, "not a regular file")
	require.NoError(t, log.Close())
	result := searchLogs(t, Filter{Action: ActionLog}, path)
	require.Len(t, result.Records, 2)
	require.Equal(t, []string{
		path + ":2: the line is not an audit record", path + ":3: the preceding process ended abruptly, so its last records may be missing",
	}, result.Warnings)
}

func TestSearchMergesMembersAndAttributesFetches(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path, defaultMaxBacklog)
	appendFromMembers := func(record Record) {
		for index, result := range []string{ResultFailed, ResultOK, ResultFailed} {
			record.Interface, record.Address, record.Result = "native", fmt.Sprint("127.0.0.1:", index), result
			log.Append(&record)
		}
	}
	blobs := []string{"shared"}
	for identity, name := range map[string]string{"editor": "cut.mov", "vendor": "copy.mov", "browser": "cut.mov"} {
		appendFromMembers(Record{Identity: identity, Action: ActionInspect, Allocation: "film", AllocationID: "1", Path: name, Blobs: blobs})
	}
	for _, identity := range []string{"editor", "vendor"} {
		appendFromMembers(Record{Identity: identity, Action: ActionRead, Call: callFetch, AllocationID: "2", Blobs: blobs})
	}
	for _, id := range []string{"a", "b"} {
		appendFromMembers(Record{Identity: "editor", Action: ActionWrite, AllocationID: "1", Path: "cut.mov", RequestID: id})
	}
	appendFromMembers(Record{Identity: "editor", Action: ActionWrite, AllocationID: "3", Path: "cut.mov", RequestID: "c"})
	require.NoError(t, log.Close())

	reads := searchLogs(t, Filter{Allocation: "film", Path: "cut.mov", Action: ActionRead}, path).Records
	require.Len(t, reads, 1)
	require.Equal(t, []string{"editor", ResultOK}, []string{reads[0].Identity, reads[0].Result})
	require.Len(t, searchLogs(t, Filter{Allocation: "film", Action: ActionWrite}, path).Records, 2)
	require.Empty(t, searchLogs(t, Filter{Result: ResultFailed}, path).Records)
}

func BenchmarkAppend(b *testing.B) {
	log := openTestLog(b, filepath.Join(b.TempDir(), "log"), defaultMaxBacklog)
	for b.Loop() {
		log.Append(&Record{
			Identity: strings.Repeat("K", 20), IdentityName: "editor", Address: "127.0.0.1:40000", Interface: "s3", Action: ActionRead,
			Call: "GetObject", Allocation: "film", Path: "shots/010/frame.0001.exr", Result: ResultOK, RequestID: "0123456789abcdef",
		})
	}
	require.NoError(b, log.Close())
}
