package filesync

import (
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// reportPlan names the files that the command leaves, and counts the unchanged ones.
func (s *session) reportPlan(files []*plan.File) {
	for _, file := range files {
		switch local := s.GetLocalPath(file.Name); {
		case file.Action == plan.Conflict:
			s.Group.ReportConflict(local, describeConflict(file))
		case file.Action == plan.Blocked:
			s.Group.SkipEntry(local, "a name in its path is a directory on one side only; --force on a parent directory replaces it")
		case file.Type.IsDir():
		case file.Action == plan.Keep:
			s.reportKeptFile(file, local)
		case !file.NeedsWrite() && file.Local != nil && file.Stored != nil:
			s.Group.Summary.UnchangedCount++
		}
	}
	if !s.options.IsRecursive {
		return
	}
	for _, write := range s.Record.FindLateWrites() {
		s.Group.ReportConflict(write.LocalPath,
			"a program wrote to the old file after a download had replaced it; merge or delete "+write.TrashPath)
	}
}

func describeConflict(file *plan.File) string {
	switch {
	case file.Doubt == plan.Interrupted:
		return "its last transfer was interrupted, so there is no record of which side changed"
	case file.Doubt == plan.Merged:
		return "the working copy was copied or merged with another, so its change may be based on an earlier version"
	case file.Doubt != plan.NoDoubt && file.Local == nil:
		return "it is absent locally, but its directory may be a backup that never had it"
	case file.Doubt == plan.EarlierContent:
		return "it returned to an earlier version, as a restored backup does"
	case file.Doubt == plan.InBackup:
		return "it differs, and its directory may be a restored backup"
	case file.IsMigrated && (file.Local == nil || file.Stored == nil):
		return "it is absent on one side, and a record of an earlier release authorizes no deletion"
	case file.Local == nil:
		return "it was deleted or replaced locally, and changed in the allocation"
	case file.Stored == nil:
		return "it was changed locally, and deleted or replaced in the allocation"
	case file.Base == nil:
		return "the two sides differ, and there is no record of which one changed"
	default:
		return "it was changed locally and in the allocation"
	}
}

func (s *session) reportKeptFile(file *plan.File, local string) {
	s.Group.Summary.KeptCount++
	switch progress := s.Group.Progress; {
	case !s.Policy.IsUpload:
		progress.PrintMessage("not fetched: %s has a local change; --force discards it", local)
	case file.Stored == nil:
		progress.PrintMessage("not stored: %s was deleted or replaced in the allocation; --force stores it again", local)
	case file.Local == nil:
		progress.PrintMessage("not deleted: %s never had %s; --force deletes it", s.Directory, file.Stored.Path)
	}
}

// adoptFiles records the files whose two sides are equal without a transfer.
func (s *session) adoptFiles(files []*plan.File) {
	for _, file := range files {
		if file.Action == plan.Adopt {
			file.SetBase(false)
			s.Record.UpdateEntry(file)
		}
	}
}
