package injector

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	bulkFlag         = "--bulk-dir"
	oneDeviceEpisode = "one-device"
)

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

// loseOneDevice gives one node an old or empty main device, and then another node such a bulk device.
func (i *injector) loseOneDevice() {
	for _, device := range []string{"main", "bulk"} {
		node, isEmpty := i.drawProcesses(i.nodes, 1, 1)[0], i.random.IntN(2) == 0
		i.copyDisks(node)
		i.sleepBetween(500*time.Millisecond, 2*time.Second)
		i.killProcess(node)
		i.logEvent("  replace the %s device of %s; empty: %t", device, node.name, isEmpty)
		i.runStep(func(context.Context) error { return combineDevices(node, device, isEmpty) })
		i.replaceDisk(node, getImagePath(node))
		i.healAllFaults()
		i.waitForRepair()
	}
}

// combineDevices moves the node's other device into its image. For an empty one, it follows the procedure of docs/disks.md.
func combineDevices(node *process, lostDevice string, isEmpty bool) error {
	image, keptDevice := getImagePath(node), map[string]string{"main": "bulk", "bulk": "main"}[lostDevice]
	stores, err := filepath.Glob(filepath.Join(node.getBulkDirectory(), "bulk-*"))
	keptPath := filepath.Join(image, keptDevice)
	if err := errors.Join(err, os.RemoveAll(keptPath), os.Rename(filepath.Join(node.dataDirectory, keptDevice), keptPath)); err != nil {
		return err
	}
	if !isEmpty {
		return nil
	}
	err = os.RemoveAll(filepath.Join(image, lostDevice))
	for _, store := range stores {
		if path := filepath.Join(image, "bulk", filepath.Base(store)); lostDevice == "bulk" {
			err = errors.Join(err, os.MkdirAll(path, 0o700))
		} else {
			err = errors.Join(err, os.Rename(path, filepath.Join(image, "bulk", "store.unusable-"+filepath.Base(store))))
		}
	}
	return err
}
