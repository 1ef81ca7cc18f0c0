package gateway

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
)

func startSuccessor(t *testing.T, dataDirectory string) *handler {
	h := &handler{logger: slog.New(slog.DiscardHandler)}
	h.succeedPredecessor(t.Context(), dataDirectory)
	return h
}

func hasSeenCrash(h *handler, answers ...engine.RemoteClientWrite) bool {
	return h.crashes.hasCrashEvidence(h.crashes.listExpectedIDs(), answers)
}

func TestRunningMarkerDatesACrash(t *testing.T) {
	directory := t.TempDir()
	h := startSuccessor(t, directory)
	require.False(t, hasSeenCrash(h), "first start")
	h.storeHandover(directory)
	require.False(t, hasSeenCrash(startSuccessor(t, directory)), "start after an orderly stop")
	h = startSuccessor(t, directory)
	require.True(t, hasSeenCrash(h), "start after a recent crash")
	h.storeHandover(directory)
	require.True(t, hasSeenCrash(startSuccessor(t, directory)), "start after a recent crash and an orderly stop")

	directory = t.TempDir()
	path := filepath.Join(directory, runningMarkerName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-maxRepetitionDelay-markerRefreshInterval-time.Second)))
	require.False(t, hasSeenCrash(startSuccessor(t, directory)), "start after an old crash")
	require.True(t, hasSeenCrash(startSuccessor(t, directory)), "start after a further crash")
}

func TestRefreshedMarkerDatesACrashAfterALongUptime(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		startSuccessor(t, directory)
		time.Sleep(2 * maxRepetitionDelay)
		synctest.Wait()
		info, err := os.Stat(filepath.Join(directory, runningMarkerName))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), info.ModTime(), markerRefreshInterval)
	})
}

func TestSuccessorKnowsTheStartOfAFailedAttempt(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		h, startTime := startSuccessor(t, directory), time.Now()
		failed := &request{attempt: 1, key: "file", callStart: callStart{startTime, true}}
		h.openCalls.endAttempt(failed, true)
		for range 2 {
			time.Sleep(time.Second)
			h.storeHandover(directory)
			time.Sleep(10 * time.Second)
			h = startSuccessor(t, directory)
			require.WithinDuration(t, startTime, h.openCalls.findStart(failed.getCallID()).time, 0)
			require.False(t, hasSeenCrash(h))
		}
	})
}

// The peer has stopped later, with the only record of its attempts.
func TestSuccessorExpectsThePeersThatOutlastedItsPredecessor(t *testing.T) {
	directory := t.TempDir()
	h := startSuccessor(t, directory)
	h.crashes.answerGateway(1)
	h.crashes.answerGateway(2)
	h.crashes.recordHandover(2)
	h.storeHandover(directory)
	h = startSuccessor(t, directory)
	require.True(t, hasSeenCrash(h), "gateway 1 is silent")
	require.False(t, hasSeenCrash(h, engine.RemoteClientWrite{Gateway: 1}), "gateway 1 answers")
}

func TestTruncatedHandoverCountsAsACrash(t *testing.T) {
	directory := t.TempDir()
	startSuccessor(t, directory).storeHandover(directory)
	require.NoError(t, os.Truncate(filepath.Join(directory, storedHandoverName), 0))
	require.True(t, hasSeenCrash(startSuccessor(t, directory)))
}
