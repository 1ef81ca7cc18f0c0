//go:build !race

package mutants

const (
	workingCopyModelTest = "internal/workingcopy.TestTwoWorkingCopiesLoseNoEdit"
	decisionFile         = "workingcopy/decision.go"
)

var _ = registerMutants([]mutant{
	{"stale-copy-overwrites", workingCopyModelTest, []edit{
		{decisionFile, "case destination == edited:\n\t\treturn Keep", "case destination == edited:\n\t\treturn Transfer"},
	}},
	{"change-time-ignored", workingCopyModelTest, []edit{
		{"workingcopy/file.go", "l.ChangeTime == other.ChangeTime && ", ""},
	}},
	{"deletion-of-changed-file", workingCopyModelTest, []edit{
		{decisionFile, "p.Force || destination != edited", "p.Force || destination != edited || f.Base != nil"},
	}},
	{"type-change-destroys-edit", workingCopyModelTest, []edit{
		{"workingcopy/plan.go", "isReplacementNeeded && !isDestinationEdited", "isReplacementNeeded"},
	}},
	{"tracked-file-presumed-equal", workingCopyModelTest, []edit{
		{decisionFile, " && !f.IsTracked &&", " &&"},
	}},
})
