package sim

import (
	"crypto/md5"
	"encoding/binary"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// Few paths make overwrites and conflicts common. Renaming one prefix to the other yields no further path.
var (
	paths    = []string{"d/a", "d/b", "e/a", "e/b"}
	prefixes = []string{"d/", "e/"}
)

func (s *simulation) drawPath() string { return paths[s.random.IntN(1+s.random.IntN(len(paths)))] }

// newOperation registers an operation that begins now.
func (c *client) newOperation(changes ...history.Change) *operation {
	o := &operation{startedAt: c.sim.eventCount, declaredAtStart: c.model.declared, widelyStoredAtStart: c.model.widelyStored}
	o.statesAtStart, o.unambiguousAtStart = c.model.captureMemberStates(), c.model.unambiguousVersion
	o.submission.Operation.ID = c.env.IDs.NewID()
	for _, change := range changes {
		o.addChange(change)
	}
	c.model.operations[o.submission.Operation.ID] = o
	o.startTime = o.submission.InitStartTime(c.GetElapsed())
	return o
}

func (o *operation) addChange(change history.Change) {
	o.submission.Operation.Changes = append(o.submission.Operation.Changes, change)
	if change.Path == "" || change.Kind == history.ChangeCreateCheckedUpload {
		return
	}
	for i, path := range paths {
		if strings.HasPrefix(path, change.Path) || (change.Source != "" && strings.HasPrefix(path, change.Source)) {
			o.writtenPaths |= 1 << i
		}
		if strings.HasPrefix(path, change.Path) {
			o.targetPaths |= 1 << i
		}
	}
}

// drawBytes returns new, unique content.
func (s *simulation) drawBytes(size int) []byte {
	content := make([]byte, size)
	for offset := 0; offset+8 <= len(content); offset += 8 {
		binary.LittleEndian.PutUint64(content[offset:], s.random.Uint64())
	}
	return content
}

// setContent also stores the digest as an attribute, which a copy keeps.
func setContent(change *history.Change, content []byte) {
	digest := md5.Sum(content)
	change.Attributes = []history.Attribute{{Key: "md5", Value: string(digest[:])}}
	change.Content = history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: digest}}
}

func (c *client) newInlinePut(paths ...string) *operation {
	o := c.newOperation()
	for _, path := range paths {
		change, content := history.Change{Kind: history.ChangePut, Path: path}, c.sim.drawBytes(drawElement(c.sim, 8, 24, 24, 100))
		setContent(&change, content)
		o.addChange(change)
		o.submission.Payloads = append(o.submission.Payloads, content)
	}
	return o
}

// drawOperation returns any operation that takes one step, or nil in place of a staged put.
func (c *client) drawOperation() *operation {
	s := c.sim
	if s.drawChance(s.snapshotRate) {
		return c.newOperation(c.drawSnapshotChange())
	}
	if !s.drawChance(s.profile.otherOperationRate) {
		return c.newInlinePut(s.drawPath())
	}
	path, recentVersion := s.drawPath(), c.model.declared-min(c.model.declared, uint64(s.random.IntN(4)))
	switch s.random.IntN(10) {
	case 0:
		return c.newInlinePut(path, s.drawPath())
	case 1:
		o := c.newInlinePut(path)
		kind := drawElement(s, history.ConditionAbsent, history.ConditionVersion, history.ConditionAllocationVersion)
		o.submission.Operation.Conditions = []history.Condition{{Kind: kind, Path: path, Version: recentVersion}}
		return o
	case 2, 3:
		return nil
	case 4:
		return c.newOperation(c.drawMaintenanceChange(recentVersion))
	case 5:
		index := s.random.IntN(len(prefixes))
		kind := drawElement(s, history.ChangeRenamePrefix, history.ChangeDeletePrefix, history.ChangeRestorePrefix)
		return c.newOperation(history.Change{Kind: kind, Path: prefixes[index], Source: prefixes[1-index], Version: recentVersion})
	case 6:
		return c.newOperation(history.Change{Kind: drawElement(s, history.ChangeRename, history.ChangeCopy), Path: path, Source: s.drawPath()})
	default:
		kind := drawElement(s, history.ChangePut, history.ChangeDelete, history.ChangeDelete, history.ChangeRestore)
		return c.newOperation(history.Change{Kind: kind, Path: path, Version: recentVersion - min(recentVersion, 1)})
	}
}

func (c *client) drawMaintenanceChange(version uint64) history.Change {
	s := c.sim
	switch {
	case s.drawChance(20):
		return history.Change{Kind: history.ChangeDeleteAllocation, OnlyIfEmpty: s.drawChance(2)}
	case s.drawChance(3):
		return makeRetentionChange(drawElement(s, 0, time.Second))
	case s.drawChance(6):
		return history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{QuotaBytes: new(drawElement[int64](s, 0, 40))}}
	case s.drawChance(2) && len(c.model.stagedBlobs) > 0:
		return history.Change{Kind: history.ChangeAbortBlob, Blob: c.model.stagedBlobs[len(c.model.stagedBlobs)-1]}
	default:
		return history.Change{Kind: history.ChangePrune, Version: version, WorkLimit: drawElement[uint32](s, 0, 1, 500)}
	}
}

func makeRetentionChange(retention time.Duration) history.Change {
	return history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: &retention}}
}

func (c *client) drawQuery() history.Query {
	if s := c.sim; s.drawChance(s.snapshotRate) {
		return c.drawSnapshotQuery()
	}
	switch s := c.sim; s.random.IntN(10) {
	case 0:
		return history.Query{Kind: history.QueryState}
	case 1, 2:
		return history.Query{Kind: history.QueryList, Path: drawElement(s, prefixes...)}
	case 3:
		return history.Query{
			Kind: history.QueryFile, Path: s.drawPath(), AtVersion: true, Version: uint64(s.random.IntN(len(c.model.versions) + 1)),
		}
	default:
		return history.Query{Kind: history.QueryFile, Path: s.drawPath()}
	}
}
