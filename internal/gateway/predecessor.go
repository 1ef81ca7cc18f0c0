package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
)

// The last gateway to stop has no peer for its handover. So each process also leaves one for its successor, in the data directory.
// Nothing is synced, because a busy disk would prolong each restart. A file that a power loss has truncated counts as a crash.

const (
	// runningMarkerName is an empty file, which only an orderly stop renames to storedHandoverName.
	runningMarkerName     = "running"
	storedHandoverName    = "handover.json"
	markerRefreshInterval = 5 * time.Second
)

// storedHandover has the ages at StopTime.
type storedHandover struct {
	StopTime time.Time              `json:"stop_time"`
	CrashAge time.Duration          `json:"crash_age"`
	Attempts []engine.FailedAttempt `json:"attempts"`
	// ExpectedIDs are the gateways that were running, whose handovers this one will miss.
	ExpectedIDs []cluster.GatewayID `json:"expected_ids"`
}

// succeedPredecessor must precede all requests. It counts a running marker as a crash of the previous process.
// Its modification time, which is refreshed until ctx ends, dates that crash.
func (h *handler) succeedPredecessor(ctx context.Context, dataDirectory string) {
	markerPath, handoverPath := filepath.Join(dataDirectory, runningMarkerName), filepath.Join(dataDirectory, storedHandoverName)
	if info, err := os.Stat(markerPath); err == nil {
		h.crashes.recordCrash(time.Now().Add(-max(0, time.Since(info.ModTime())-markerRefreshInterval)))
	}
	if err := h.loadHandover(handoverPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.logger.Warn("the handover of the previous process is unreadable, which counts as a crash", "path", handoverPath, "error", err)
		h.crashes.recordCrash(time.Now())
	}
	if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
		h.logger.Warn("cannot create the marker by which the next start detects a crash", "path", markerPath, "error", err)
	}
	_ = os.Remove(handoverPath) // Loading it again only causes refusals.
	go func() {
		for wait.Sleep(ctx, markerRefreshInterval) {
			_ = os.Chtimes(markerPath, time.Time{}, time.Now()) // The peers detect a crash without the marker too.
		}
	}()
}

func (h *handler) loadHandover(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var handover storedHandover
	if err := json.Unmarshal(content, &handover); err != nil {
		return err
	}
	stopTime := time.Now().Add(-max(0, time.Since(handover.StopTime)))
	h.openCalls.addFailedAttempts(handover.Attempts, stopTime)
	h.crashes.recordCrash(stopTime.Add(-handover.CrashAge))
	for _, id := range handover.ExpectedIDs {
		h.crashes.recordContact(id)
	}
	return nil
}

// storeHandover must follow the last S3 request. If it fails, the running marker remains.
func (h *handler) storeHandover(dataDirectory string) {
	// A peer that hands over meanwhile must be in ExpectedIDs or in Attempts, so the former are read first.
	handover := storedHandover{StopTime: time.Now(), ExpectedIDs: h.crashes.listExpectedIDs()}
	handover.CrashAge, handover.Attempts = h.crashes.getCrashAge(), h.openCalls.listFailedAttempts()
	markerPath := filepath.Join(dataDirectory, runningMarkerName)
	content, err := json.Marshal(&handover)
	if err == nil {
		err = os.WriteFile(markerPath, content, 0o600)
	}
	if err == nil {
		err = os.Rename(markerPath, filepath.Join(dataDirectory, storedHandoverName))
	}
	if err != nil {
		h.logger.Warn("cannot store the handover, so the next start counts this stop as a crash", "path", markerPath, "error", err)
	}
}
