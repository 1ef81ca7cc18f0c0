package sim

import (
	"crypto/md5"
	"encoding/binary"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
	o := &operation{startedAt: c.sim.eventCount, declaredAtStart: c.model.declared}
	o.submission.Operation.ID = c.env.IDs.NewID()
	for _, change := range changes {
		o.addChange(change)
	}
	c.model.operations[o.submission.Operation.ID] = o
	return o
}

func (o *operation) addChange(change history.Change) {
	o.submission.Operation.Changes = append(o.submission.Operation.Changes, change)
	if change.Path == "" || change.Kind == history.ChangeCreateCheckedUpload {
		return
	}
	for i, path := range paths {
		if strings.HasPrefix(path, change.Path) || change.Source != "" && strings.HasPrefix(path, change.Source) {
			o.writtenPaths |= 1 << i
		}
	}
}

// drawContent returns a change that stores new, unique content at path.
func (s *simulation) drawContent(kind history.ChangeKind, path string) (history.Change, []byte) {
	content := make([]byte, drawElement(s, 8, 24, 24, 100))
	for offset := 0; offset+8 <= len(content); offset += 8 {
		binary.LittleEndian.PutUint64(content[offset:], s.random.Uint64())
	}
	digest := md5.Sum(content)
	return history.Change{
		Kind: kind, Path: path, Attributes: []history.Attribute{{Key: "md5", Value: string(digest[:])}},
		Content: history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: digest}},
	}, content
}

func (c *client) newInlinePut(paths ...string) *operation {
	o := c.newOperation()
	for _, path := range paths {
		change, content := c.sim.drawContent(history.ChangePut, path)
		o.addChange(change)
		o.submission.Payloads = append(o.submission.Payloads, content)
	}
	return o
}

// newStagedOperation returns an operation whose change needs stageBlob first.
func (c *client) newStagedOperation(change history.Change, content []byte) *operation {
	blob := history.Blob{ID: c.env.IDs.NewID(), Size: change.Content.Size}
	change.Content.Staged = []history.Blob{blob}
	c.model.getBlob(blob.ID).isStaged = true
	c.model.stagedBlobs = append(c.model.stagedBlobs, blob.ID)
	o := c.newOperation(change)
	o.stagedContent = content
	return o
}

// drawOperation returns any operation that takes one step.
func (c *client) drawOperation() *operation {
	s := c.sim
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
		return c.newStagedOperation(s.drawContent(history.ChangePut, path))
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

// startUpload runs a multipart upload with one staged part. Each step starts when the one before has succeeded.
func (c *client) startUpload() {
	part, content := c.sim.drawContent(history.ChangePutPart, c.sim.drawPath())
	part.Upload, part.PartNumber = cluster.UniqueID{Origin: c.sim.random.Uint64()}, 1
	create, complete := part, part
	create.Kind, complete.Kind = history.ChangeCreateCheckedUpload, history.ChangeCompleteUpload
	create.Content, complete.Content = history.Content{}, history.Content{}
	complete.Parts = []history.CompletedPart{{Number: 1, ETag: part.Content.ETag}}
	submitThen := func(o *operation, proceed func()) {
		c.submitWrite(o, func(result history.Result, err error) {
			if err == nil && result.Status == history.StatusOK {
				proceed()
			}
		})
	}
	creation := c.newOperation(create)
	submitCompletion := func() {
		completion := c.newOperation(complete)
		completion.creation = creation
		c.submitWrite(completion, nil)
	}
	submitThen(creation, func() {
		o := c.newStagedOperation(part, content)
		c.stageBlob(o, func() { submitThen(o, submitCompletion) })
	})
}

func (c *client) drawQuery() history.Query {
	switch s := c.sim; s.random.IntN(10) {
	case 0:
		return history.Query{Kind: history.QueryState}
	case 1, 2:
		return history.Query{Kind: history.QueryList, Path: drawElement(s, prefixes...)}
	case 3:
		return history.Query{Kind: history.QueryFile, Path: s.drawPath(), AtVersion: true, Version: uint64(s.random.IntN(len(c.model.versions) + 1))}
	default:
		return history.Query{Kind: history.QueryFile, Path: s.drawPath()}
	}
}
