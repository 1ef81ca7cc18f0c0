//go:build !race

package mutants

const (
	workingCopyModelTest = "internal/tools/workingcopy.TestTwoWorkingCopiesLoseNoEdit"
	decisionFile         = "tools/workingcopy/decision.go"
)

var _ = registerMutants([]mutant{
	{"stale-copy-overwrites", workingCopyModelTest, []edit{
		{decisionFile, "case destination == edited:\n\t\treturn Keep", "case destination == edited:\n\t\treturn Transfer"},
	}},
	{"change-time-ignored", workingCopyModelTest, []edit{
		{"tools/workingcopy/file.go", "l.ChangeTime == other.ChangeTime && ", ""},
	}},
	{"deletion-of-changed-file", workingCopyModelTest, []edit{
		{decisionFile, "p.Force || destination != edited", "p.Force || destination != edited || f.Base != nil"},
	}},
	{"type-change-destroys-edit", workingCopyModelTest, []edit{
		{"tools/workingcopy/plan.go", "isReplacementNeeded && !isDestinationEdited", "isReplacementNeeded"},
	}},
	{"tracked-file-presumed-equal", workingCopyModelTest, []edit{
		{decisionFile, "isContentEqual := f.Type.IsDir() ||", "isContentEqual := hasEqualMetadata(f) || f.Type.IsDir() ||"},
	}},
})
