//go:build !race

package mutants

const (
	workingCopyModelTest = "internal/filesync/plan.TestTwoWorkingCopiesLoseNoEdit"
	decisionFile         = "filesync/plan/decision.go"
)

var _ = registerMutants([]mutant{
	{"stale-copy-overwrites", workingCopyModelTest, []edit{
		{decisionFile, "case destination == edited:\n\t\treturn Keep", "case destination == edited:\n\t\treturn Transfer"},
	}},
	{"change-time-ignored", workingCopyModelTest, []edit{
		{"filesync/plan/file.go", "l.ChangeTime == other.ChangeTime && ", ""},
	}},
	{"deletion-of-changed-file", workingCopyModelTest, []edit{
		{decisionFile, "p.Force || destination != edited", "p.Force || destination != edited || f.Base != nil"},
	}},
	{"type-change-destroys-edit", workingCopyModelTest, []edit{
		{"filesync/plan/tree.go", "isReplacementNeeded && !isDestinationEdited", "isReplacementNeeded"},
	}},
	{"tracked-file-presumed-equal", workingCopyModelTest, []edit{
		{decisionFile, "isContentEqual := f.Type.IsDir() ||", "isContentEqual := hasEqualMetadata(f) || f.Type.IsDir() ||"},
	}},
	{"earlier-content-is-an-edit", "internal/filesync/plan.TestOnlyASingleUndoOfOwnUploadsIsAnEdit", []edit{
		{"filesync/plan/backup.go", "!earlier.PrecedesFetch && ", ""},
	}},
	{"backup-deletes-absent-file", "internal/filesync/plan.TestEarlierContentPutsItsDirectoryInDoubt", []edit{
		{"filesync/plan/backup.go", "f.ReplacedParentCount+1", "1"},
	}},
	{"edited-backup-reverts-download", "internal/filesync/plan.TestReplacedDirectoryWithACopyKeepsFetchedChanges", []edit{
		{"filesync/plan/backup.go", "f.IsFetched || !withNewFile", "!withNewFile"},
	}},
	{"older-draft-is-an-edit", "internal/filesync/plan.TestOlderFileInAReplacedDirectoryShowsABackup", []edit{
		{"filesync/plan/backup.go", ":= findOlderFiles(files)", ":= findOlderFiles(nil)"},
	}},
	{"generated-file-reverts-download", "internal/filesync/plan.TestGeneratedDirectoryMayRepeatAFewFiles", []edit{
		{"filesync/plan/backup.go", "!f.repeatsOwnUpload() || ", ""},
	}},
	{"intent-ignored", "internal/filesync/plan.TestUndoAfterAKilledTransferIsAConflict", []edit{
		{"filesync/plan/entry.go", "= Interrupted, Intent{}", "= NoDoubt, Intent{}"},
	}},
	{"migrated-record-deletes", "internal/filesync/record.TestMigratedRecordAuthorizesNoDeletion", []edit{
		{decisionFile, "!p.Force && f.IsMigrated", "false"},
	}},
})
