//go:build linux

package bases

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// fakeSystem has processes that run until they are ended. Each leads a session, unless it has a parent.
type fakeSystem struct {
	parents map[int]int
	isEnded map[int]bool
}

func (s *fakeSystem) findLineage(p procfs.Process) (lineage []procfs.Relative) {
	leaderID := p.ID
	for s.parents[leaderID] != 0 {
		leaderID = s.parents[leaderID]
	}
	for id := p.ID; id != 0; id = s.parents[id] {
		lineage = append(lineage, procfs.Relative{ID: id, SessionID: leaderID})
	}
	return lineage
}

func (*fakeSystem) identifyProcess(processID int, userID uint32) procfs.Process {
	return procfs.Process{ID: processID, Instance: 1, UserID: userID}
}

func (s *fakeSystem) isRunning(p procfs.Process) bool { return !s.isEnded[p.ID] }

func (s *fakeSystem) mayBeRunning(p procfs.Process) bool { return s.isRunning(p) }

// scenario is a table with the stored files, whose versions count up.
type scenario struct {
	*Table
	t       *testing.T
	system  *fakeSystem
	files   map[string]*tree.Entry
	version uint64
}

func newScenario(t *testing.T) *scenario {
	s := &scenario{Table: NewTable(nil), t: t, system: &fakeSystem{map[int]int{}, map[int]bool{}}, files: map[string]*tree.Entry{}}
	s.Table.system = s.system
	return s
}

// startProcess takes the zero process as the parent of a session's leader.
func (s *scenario) startProcess(parent procfs.Process) procfs.Process {
	id := len(s.system.parents) + 1
	s.system.parents[id] = parent.ID
	return s.system.identifyProcess(id, 0)
}

func (s *scenario) getStored(path string) *tree.Entry { return cmp.Or(s.files[path], new(tree.Entry)) }

// saveElsewhere stores a new file as another machine does.
func (s *scenario) saveElsewhere(path string) *tree.Entry {
	s.version++
	stamp := tree.Stamp{FileID: s.version, ContentVersion: s.version}
	s.files[path] = &tree.Entry{Stamp: stamp, Version: s.version, FileVersion: s.version, Size: 1}
	return s.files[path]
}

func (s *scenario) readFile(p procfs.Process, path string) { s.RecordRead(path, p, s.files[path]) }

func (s *scenario) writeFile(p procfs.Process, path string) {
	replaced := s.getStored(path).Stamp
	saved := s.saveElsewhere(path)
	s.RecordChange(path, p, tree.Stamp{FileID: saved.FileID}, &Origin{MinVersion: s.version - 1}, false)
	s.RecordSave(path, p, replaced, saved)
}

func (s *scenario) renameFile(p procfs.Process, source, target string) {
	s.version++
	replaced, moved := s.getStored(target).Stamp, new(*s.files[source])
	moved.Version, s.files[target] = s.version, moved
	delete(s.files, source)
	s.RecordRename(source, target, p, replaced, moved)
}

func (s *scenario) requireState(expected state, p procfs.Process, path string) {
	s.t.Helper()
	own := findBaseOf(s.getBases(path), s.getHolder(p))
	require.NotNil(s.t, own, path)
	require.Equal(s.t, expected, own.state, path)
	require.Equal(s.t, expected == stateMoved, own.move != nil, "only stateMoved has a move")
}

// isRefusedAfterOtherSave reports whether p could not replace a version that another machine saves now.
func (s *scenario) isRefusedAfterOtherSave(p procfs.Process, path string) bool {
	return s.FindBase(path, p, s.saveElsewhere(path)) != tree.Stamp{}
}

func TestNoEventEndsAReadButACreation(t *testing.T) {
	for e := range event(len(transitions)) {
		b := base{state: stateRead}
		b.applyEvent(e)
		require.Equal(t, e != eventCreation, b.hasRead(), "event %d", e)
		require.False(t, b.isHint(), "event %d", e)
	}
}

func TestEachStateSurvivesTheLog(t *testing.T) {
	s := newScenario(t)
	holder := s.getHolder(s.startProcess(procfs.Process{}))
	for expected := range stateRead + 1 {
		record := pathRecord{key: makePathKey("a/file"), bases: []base{{holder: holder, state: expected}}}
		if expected == stateMoved {
			record.bases[0].move = &move{source: makePathKey("b/source"), mayBeTemporary: true}
		}
		var decoded pathRecord
		require.NoError(t, codec.Decode(codec.Encode(&record), &decoded))
		require.Equal(t, record, decoded)
	}
}

func TestMovedFileIsABackupOnceItsSourceIsReplaced(t *testing.T) {
	s := newScenario(t)
	editor := s.startProcess(procfs.Process{})
	for _, path := range []string{"cut", "mix", "draft"} {
		s.saveElsewhere(path)
		s.readFile(editor, path)
		s.renameFile(editor, path, path+"~")
		s.requireState(stateMoved, editor, path+"~")
	}
	s.readFile(editor, "mix~")
	s.RecordIndirectRead("cut~", editor, s.files["cut~"])
	s.writeFile(editor, "cut")
	s.writeFile(editor, "mix")
	s.requireState(stateHint, editor, "cut~")
	require.False(t, s.isRefusedAfterOtherSave(editor, "cut~"))
	require.True(t, s.isRefusedAfterOtherSave(editor, "mix~"), "it was read")
	require.True(t, s.isRefusedAfterOtherSave(editor, "draft~"), "its source was not replaced")
	require.Len(t, s.moveTargets, 1)
}

func TestReusedTemporaryNameKeepsTheBaseOfItsTarget(t *testing.T) {
	s := newScenario(t)
	editor := s.startProcess(procfs.Process{})
	s.writeFile(editor, "temporary")
	s.renameFile(editor, "temporary", "cut")
	s.writeFile(editor, "temporary")
	require.True(t, s.isRefusedAfterOtherSave(editor, "cut"))
}

func TestMoveFollowsARenameOfItsDirectory(t *testing.T) {
	s := newScenario(t)
	editor := s.startProcess(procfs.Process{})
	s.saveElsewhere("a/cut")
	s.readFile(editor, "a/cut")
	s.renameFile(editor, "a/cut", "a/cut~")
	s.RenamePrefix("a/", "b/", editor)
	s.writeFile(editor, "b/cut")
	s.requireState(stateHint, editor, "b/cut~")
}

func TestLateReadDoesNotLowerABase(t *testing.T) {
	s := newScenario(t)
	editor, earlier := s.startProcess(procfs.Process{}), s.saveElsewhere("cut")
	s.writeFile(editor, "cut")
	s.RecordRead("cut", editor, earlier)
	require.Equal(t, s.files["cut"].Stamp, s.FindOwnBase("cut", editor))
	s.saveElsewhere("cut")
	s.readFile(editor, "cut")
	require.Equal(t, s.files["cut"].Stamp, s.FindOwnBase("cut", editor))
}

func TestRedirectingShellReadsThroughItsChildren(t *testing.T) {
	s := newScenario(t)
	shell := s.startProcess(procfs.Process{})
	s.writeFile(shell, "notes")
	s.RecordRedirection("notes", shell)
	s.readFile(s.startProcess(shell), "notes")
	s.requireState(stateRedirected, shell, "notes")
	s.saveElsewhere("notes")
	s.readFile(s.startProcess(shell), "notes")
	s.requireState(stateHint, shell, "notes")
}

func TestEachUnseenDeletionIsKeptUpToTheLimit(t *testing.T) {
	s := newScenario(t)
	job := s.startProcess(procfs.Process{})
	deleteFile := func(path string) {
		s.version++
		s.RecordDeletion(path, job, s.files[path], s.version)
	}
	s.saveElsewhere("read")
	s.readFile(job, "read")
	deleteFile("read")
	require.Nil(t, s.FindDeletion("read", job))
	for index := range maxDeletionCount + 1 {
		s.saveElsewhere(fmt.Sprint(index))
		deleteFile(fmt.Sprint(index))
	}
	require.Nil(t, s.FindDeletion("0", job))
	require.Equal(t, s.files["1"].Stamp, s.FindDeletion("1", job).Stamp)
	s.ForgetDeletion("1", job)
	require.Nil(t, s.FindDeletion("1", job))
	require.NotNil(t, s.FindDeletion("2", job))
}

func TestSweepDropsTheBasesOfAnEndedSession(t *testing.T) {
	s := newScenario(t)
	shell := s.startProcess(procfs.Process{})
	command := s.startProcess(shell)
	s.saveElsewhere("cut")
	s.readFile(command, "cut")
	s.system.isEnded[command.ID] = true
	s.sweepBases()
	require.True(t, s.isRefusedAfterOtherSave(s.startProcess(shell), "cut"), "the shell has the command's read")
	s.system.isEnded[shell.ID] = true
	s.sweepBases()
	require.Zero(t, s.baseCount)
}
