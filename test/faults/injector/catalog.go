package injector

import (
	"slices"

	"github.com/picoleta/ostraka/test/faults/checker"
)

// episode is a sequence of faults. The injector heals those that it leaves active.
type episode struct {
	name            string
	needsPartitions bool
	run             func(*injector)
	// expectedCounts names what the episode always adds to the checker's report.
	expectedCounts []string
}

var episodes = append([]episode{
	{"minority", false, (*injector).disableMinority, nil},
	{"rotation", false, (*injector).rotateMinority, nil},
	{"lost-commit", false, (*injector).loseCommits, []string{"kill node", "group-kill"}},
	{"quorum-loss", false, (*injector).disableQuorum, []string{checker.AppliedQuorumLoss}},
	{"frontends", false, (*injector).disableFrontends, nil},
	{"controllers", false, (*injector).disableControllers, nil},
	{"split", true, (*injector).splitNetwork, []string{"partition"}},
	{"bridge", true, (*injector).bridgeNetwork, []string{"partition"}},
	{"partial-write", true, (*injector).interruptWrites, []string{"partition"}},
	{"wipe", false, (*injector).wipeNode, []string{"wipe node"}},
	{"old-disk", false, (*injector).restoreOldDisk, []string{"old-disk node"}},
	{"wipe-four", false, (*injector).wipeFourNodes, []string{"wipe node"}},
	{"kill-all", false, (*injector).killEverything, []string{"group-kill"}},
	{"overload", false, (*injector).overloadAllocation, nil},
	{"each-role", false, (*injector).disableEachRole, []string{"kill gateway", checker.AppliedNodeOutage, checker.AppliedControllerOutage}},
	{"shared-content", false, (*injector).shareDegradedContent, []string{"pause repair", checker.AppliedFurtherLoss, checker.AppliedOverlap}},
	{"drain", false, (*injector).drainBesideFaults, drainActions},
	{"drain-five", false, (*injector).drainFiveNodes, append([]string{checker.AppliedStalledUpload}, drainActions...)},
	{"drain-wipe", false, (*injector).wipeNodeDuringDrain, append([]string{"wipe node"}, drainActions...)},
	{"drain-wipe-four", false, (*injector).wipeFourNodesDuringHandover, append([]string{"wipe node"}, drainActions...)},
	{"replace", false, (*injector).replaceNodeWithFormerMember, []string{"cancel drain", "remove lost node"}},
	{"replace-two", false, (*injector).replaceHoldersOfUploads, []string{"add node", "remove lost node"}},
	{"controller-disk", false, (*injector).loseOneControllerDisk, []string{"wipe controller", "old-disk controller"}},
	{"sole-survivor", false, (*injector).loseTwoControllerDisks, []string{"start sole survivor"}},
	{"controllers-old", false, (*injector).restoreOldControllerDisks, []string{"old-disk controller"}},
	{"controllers-backup", false, (*injector).restoreControllersFromBackup, []string{"back up", "wipe controller"}},
	{"controllers-empty", false, (*injector).wipeAllControllers, []string{"wipe controller"}},
	{"controllers-drain", false, (*injector).loseControllersDuringDrain, drainActions},
}, mountEpisodes...)

var drainActions = []string{"add node", "drain", "remove drained node"}

// expectedOperations must each succeed at least once in every run.
var expectedOperations = []string{
	"go put", "go multipart", "go delete", "go rename", "go copy", "go batch", "go restore", "go create-allocation", "go delete-allocation",
	"go get", "go get-range", "go stat", "go list", "go get-version", "go put stalled", "go multipart stalled",
	"s3 put", "s3 multipart", "s3 delete", "s3 copy", "s3 get", "s3 get-range", "s3 stat", "s3 list", "s3 put stalled", "s3 multipart stalled",
}

// ListEpisodes returns the names that Config.Episodes accepts.
func ListEpisodes() (names []string) {
	for _, candidate := range episodes {
		names = append(names, candidate.name)
	}
	return names
}

func listExpectedCounts(selected []episode) []string {
	names := slices.Clone(expectedOperations)
	for _, candidate := range selected {
		names = append(names, candidate.expectedCounts...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
