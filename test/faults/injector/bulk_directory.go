package injector

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
)

const bulkFlag = "--bulk-dir"

func (p *process) getBulkDirectory() string { return filepath.Join(p.dataDirectory, "bulk") }

// createBulkDirectory does the operator's part, because a node never creates its --bulk-dir.
func (p *process) createBulkDirectory() error {
	if !slices.Contains(p.arguments, bulkFlag) {
		return nil
	}
	return os.MkdirAll(p.getBulkDirectory(), 0o700)
}

// requireBulkSegments fails a run whose final reads would not use any bulk directory.
func (i *injector) requireBulkSegments(context.Context) error {
	var totalBytes int64
	for _, node := range i.nodes {
		paths, err := filepath.Glob(filepath.Join(node.getBulkDirectory(), "bulk-*", "segments", "*"))
		if err != nil {
			return err
		}
		var nodeBytes int64
		for _, path := range paths {
			// Compaction can delete a listed segment.
			if info, err := os.Stat(path); err == nil {
				nodeBytes += info.Size()
			}
		}
		i.logEvent("  %s has %d bytes in bulk segments", node.name, nodeBytes)
		totalBytes += nodeBytes
	}
	if totalBytes == 0 {
		return errors.New("no fragment is in a bulk directory; raise --large-percent or --duration")
	}
	return nil
}
