package content

import (
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Base identifies the stored file that a draft changes.
type Base struct {
	FileID, ContentVersion uint64
	// Version is the history.File.Version whose attributes the save keeps.
	Version uint64
}

// AddConditions adds those of a save at path to m. A save writes all attributes, so it must not overtake a change of them either.
func (b Base) AddConditions(m *engine.Mutation, path string) {
	m.AddCondition(history.Condition{Kind: history.ConditionFile, Path: path, FileID: b.FileID, ContentVersion: b.ContentVersion})
	m.AddCondition(history.Condition{Kind: history.ConditionVersion, Path: path, Version: b.Version})
}

// HasOtherAttributes reports whether the failure of a condition of AddConditions is no conflict.
// The content is then unchanged, and the save may read the attributes and try again.
func HasOtherAttributes(failed history.Condition) bool {
	return failed.Kind == history.ConditionVersion
}
