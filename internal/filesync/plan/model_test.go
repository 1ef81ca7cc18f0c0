package plan

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelNames collide, so that files and directories replace each other.
var modelNames = []string{"a", "b", "c", "c/x", "c/y"}

// modelFile is a regular file on either side. Each edit has a new content number and the same size.
type modelFile struct {
	content int
	// stamp is the change time of a local file, and the version of a stored one.
	stamp, modTime int64
}

type modelCopy struct {
	files map[string]modelFile
	bases map[string]Base
	// seen has, for each name, the contents that this copy has held. Its user may overwrite or delete those in the allocation.
	seen map[string]map[int]bool
	// synced has the content that a command last found on both sides. Any other local content is an edit.
	synced map[string]int
}

type model struct {
	*testing.T
	random *rand.Rand
	clock  int64
	stored map[string]modelFile
	copies [2]*modelCopy
	// actionCounts shows that the schedules reach each action.
	actionCounts map[Action]int
}

func (m *model) advanceClock() int64 {
	m.clock++
	return m.clock
}

func (c *modelCopy) setFile(name string, file modelFile) {
	c.files[name] = file
	if c.seen[name] == nil {
		c.seen[name] = map[int]bool{}
	}
	c.seen[name][file.content] = true
}

func isCollision(a, b string) bool { return strings.HasPrefix(a, b+"/") || strings.HasPrefix(b, a+"/") }

func (m *model) editFile(c *modelCopy, name string) {
	maps.DeleteFunc(c.files, func(other string, _ modelFile) bool { return isCollision(name, other) })
	now := m.advanceClock()
	edited := modelFile{content: int(now), stamp: now, modTime: now}
	if previous, exists := c.files[name]; exists && m.random.IntN(3) == 0 {
		edited.modTime = previous.modTime
	}
	c.setFile(name, edited)
}

func makeDigest(content int) Digest { return Digest{1, byte(content), byte(content >> 8)} }

func makeModelLocal(file modelFile) *Local {
	return &Local{Size: 1, Mode: 0o644, ModTime: Timestamp{Seconds: file.modTime}, ChangeTime: file.stamp}
}

func makeModelStored(file modelFile) *Stored {
	return &Stored{
		Version: uint64(file.stamp), ETag: fmt.Sprint(file.content), Size: 1, Mode: 0o644, HasMode: true,
		ModTime: Timestamp{Seconds: file.modTime}, HasModTime: true,
	}
}

// planCommand provides a digest or a comparison only if the policy asks for it.
func (m *model) planCommand(c *modelCopy, policy Policy) (files []*File) {
	for _, name := range modelNames {
		f := &File{Name: name}
		if local, exists := c.files[name]; exists {
			f.Local = makeModelLocal(local)
		}
		if stored, exists := m.stored[name]; exists {
			f.Stored = makeModelStored(stored)
		}
		if f.Local == nil && f.Stored == nil {
			delete(c.bases, name)
			continue
		}
		if base, exists := c.bases[name]; exists {
			f.Base = &base
		}
		if policy.NeedsDigest(f) {
			f.Local.Digest = makeDigest(c.files[name].content)
		}
		if policy.NeedsComparison(f) {
			f.Local.Digest, f.Comparison = makeDigest(c.files[name].content), ContentDifferent
			if c.files[name].content == m.stored[name].content {
				f.Comparison = ContentEqual
			}
		}
		files = append(files, f)
	}
	policy.PlanTree(files)
	return files
}

// runCommand checks each action against what the users did. With isKilled, no update reaches the record.
func (m *model) runCommand(c *modelCopy, policy Policy, isKilled bool) (conflictCount int) {
	for _, f := range m.planCommand(c, policy) {
		m.actionCounts[f.Action]++
		switch f.Action {
		case Transfer, Delete:
			if !policy.Force {
				m.requireNoLoss(c, policy, f)
			}
			m.applyAction(c, policy, f)
		case Conflict, Blocked:
			conflictCount++
			continue
		case Ignore, Keep:
			continue
		}
		if f.Action == Delete {
			delete(c.synced, f.Name)
		} else {
			c.synced[f.Name] = c.files[f.Name].content
		}
		if f.Action == Delete && !isKilled {
			delete(c.bases, f.Name)
		} else if !isKilled {
			c.bases[f.Name] = *f.makeBase()
		}
	}
	return conflictCount
}

func (m *model) requireNoLoss(c *modelCopy, policy Policy, f *File) {
	local, stored := c.files[f.Name], m.stored[f.Name]
	if policy.IsUpload && f.Stored != nil {
		require.True(m, c.seen[f.Name][stored.content], "the upload destroys content of %s that this copy never had", f.Name)
	}
	if !policy.IsUpload && f.Local != nil && local.content != stored.content {
		require.Equal(m, c.synced[f.Name], local.content, "the download destroys a local edit of %s", f.Name)
	}
}

func (m *model) applyAction(c *modelCopy, policy Policy, f *File) {
	local, stored := c.files[f.Name], m.stored[f.Name]
	switch {
	case f.Action == Delete && policy.IsUpload:
		delete(m.stored, f.Name)
	case f.Action == Delete:
		delete(c.files, f.Name)
	case policy.IsUpload:
		m.stored[f.Name] = modelFile{local.content, m.advanceClock(), local.modTime}
		f.Stored, f.Local.Digest = makeModelStored(m.stored[f.Name]), makeDigest(local.content)
	default:
		c.setFile(f.Name, modelFile{stored.content, m.advanceClock(), stored.modTime})
		f.Local = makeModelLocal(c.files[f.Name])
		f.Local.Digest = makeDigest(stored.content)
	}
}

func (m *model) runStep(mayKill bool) {
	c, name := m.copies[m.random.IntN(2)], modelNames[m.random.IntN(len(modelNames))]
	file, exists := c.files[name]
	switch step := m.random.IntN(12); {
	case step < 3:
		m.editFile(c, name)
	case step == 3:
		delete(c.files, name)
	case step == 4 && exists: // touch
		c.files[name] = modelFile{file.content, m.advanceClock(), m.clock}
	case step == 5 && exists: // chown
		c.files[name] = modelFile{file.content, m.advanceClock(), file.modTime}
	default:
		policy := Policy{IsUpload: m.random.IntN(2) == 0, Checksum: m.random.IntN(8) == 0}
		policy.Delete = policy.IsUpload && m.random.IntN(3) == 0
		m.runCommand(c, policy, mayKill && m.random.IntN(5) == 0)
	}
}

// requireProgress checks that a change on one side alone arrives at the other.
func (m *model) requireProgress() {
	first, second := m.copies[0], m.copies[1]
	m.runCommand(first, Policy{IsUpload: true, Force: true, Delete: true, Checksum: true}, false)
	require.Equal(m, listContents(first.files), listContents(m.stored), "after a forced upload")
	maps.DeleteFunc(second.files, func(name string, _ modelFile) bool { return first.files[name].content == 0 })
	m.runCommand(second, Policy{Force: true, Checksum: true}, false)
	require.Equal(m, listContents(first.files), listContents(second.files), "after a forced download")

	m.editFile(second, modelNames[m.random.IntN(len(modelNames))])
	expected := listContents(second.files)
	for index, c := range []*modelCopy{first, second, first} {
		require.Zero(m, m.runCommand(c, Policy{IsUpload: true}, false), "conflicts of upload %d", index)
	}
	require.Zero(m, m.runCommand(first, Policy{}, false))
	require.Equal(m, expected, listContents(m.stored))
	require.Equal(m, expected, listContents(first.files))
}

func listContents(files map[string]modelFile) (contents []string) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		contents = append(contents, fmt.Sprint(name, "=", files[name].content))
	}
	return contents
}

func runSchedule(t *testing.T, seed uint64, actionCounts map[Action]int) {
	defer func() {
		if t.Failed() {
			t.Logf("seed %d", seed)
		}
	}()
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), stored: map[string]modelFile{}, actionCounts: actionCounts}
	for index := range m.copies {
		m.copies[index] = &modelCopy{map[string]modelFile{}, map[string]Base{}, map[string]map[int]bool{}, map[string]int{}}
	}
	for range 80 {
		m.runStep(seed%2 == 0)
	}
	m.requireProgress()
}

func TestTwoWorkingCopiesLoseNoEdit(t *testing.T) {
	actionCounts := map[Action]int{}
	for seed := range uint64(2000) {
		runSchedule(t, seed, actionCounts)
	}
	for _, action := range []Action{Ignore, Adopt, Transfer, Delete, Keep, Conflict, Blocked} {
		require.Positive(t, actionCounts[action], "action %d", action)
	}
}

func TestWithoutRecordDifferentContentIsAConflict(t *testing.T) {
	for _, localTime := range []int64{1, 2, 3} {
		for _, policy := range []Policy{{IsUpload: true}, {}} {
			f := &File{Local: makeModelLocal(modelFile{modTime: localTime}), Stored: makeModelStored(modelFile{modTime: 2})}
			require.True(t, policy.NeedsComparison(f))
			f.Comparison = ContentEqual
			require.Equal(t, Adopt, policy.DecideFile(f), "local time %d, %+v", localTime, policy)
			f.Comparison = ContentDifferent
			require.Equal(t, Conflict, policy.DecideFile(f), "local time %d, %+v", localTime, policy)
			policy.Force = true
			require.Equal(t, Transfer, policy.DecideFile(f), "local time %d, %+v", localTime, policy)
		}
	}
}

func TestDownloadVerifiesTheContentThatItReplaces(t *testing.T) {
	f := &File{Local: makeModelLocal(modelFile{}), Stored: makeModelStored(modelFile{})}
	f.Local.Digest = makeDigest(1)
	f.Base, f.Local, f.Stored = f.makeBase(), makeModelLocal(modelFile{}), makeModelStored(modelFile{content: 3, stamp: 3})
	require.True(t, Policy{}.NeedsDigest(f))
	f.Local.Digest = makeDigest(2)
	require.Equal(t, Conflict, Policy{}.DecideFile(f))
}

func TestRecentBaseIsVerifiedByContent(t *testing.T) {
	f := &File{Local: makeModelLocal(modelFile{}), Stored: makeModelStored(modelFile{})}
	f.Local.IsRecent, f.Local.Digest = true, makeDigest(1)
	f.Base, f.Local = f.makeBase(), makeModelLocal(modelFile{})
	policy := Policy{IsUpload: true}
	require.True(t, policy.NeedsDigest(f))
	f.Local.Digest = makeDigest(2)
	require.Equal(t, Transfer, policy.DecideFile(f))
}

func TestForcedDownloadKeepsUnrecordedContentOfDirectory(t *testing.T) {
	link := &File{Name: "a", Type: fs.ModeSymlink, Stored: &Stored{}}
	notes := &File{Name: "a/notes", Local: &Local{}}
	Policy{Force: true}.PlanTree([]*File{link, {Name: "a", Type: fs.ModeDir, Local: &Local{}}, notes})
	require.Equal(t, Ignore, notes.Action)
}

func TestUnrecordedEmptyDirectoryIsNotReplaced(t *testing.T) {
	file, directory := &File{Name: "a", Stored: &Stored{}}, &File{Name: "a", Type: fs.ModeDir, Local: &Local{}}
	Policy{}.PlanTree([]*File{file, directory})
	require.Equal(t, []Action{Blocked, Ignore}, []Action{file.Action, directory.Action})
}
