package filesync

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first schedule")
	seedCount = flag.Uint64("seed-count", 10, "the number of schedules")

	// Each subdirectory also has the file "asset", which nobody changes. A backup without any recorded content is an edit.
	modelDirectories = []string{"x", "y", "y/z"}
	modelNames       = []string{"a", "x/a", "x/b", "y/a", "y/z/a", "y/z/b"}
)

const stepCount = 80

// contentSet is immutable, so copies of a tree can share it. Each save has a new content, and "" means absent.
type contentSet []string

func (s contentSet) add(contents ...string) contentSet { return slices.Concat(s, contents) }

// modelTree is what the model knows about one local directory tree.
type modelTree struct {
	path string
	// seen has the contents from which the state of each name derives. It moves with the files.
	seen map[string]contentSet
	// The other fields move with the record. synced is the last content on both sides, and recorded has the earlier ones.
	synced   map[string]string
	recorded map[string]contentSet
	// isUncertain has the names for which a backup or an interruption permits a conflict.
	isUncertain map[string]bool
	// isBesideOldEdit has the names for which a backdated edit permits a conflict, but only a reported one, and only if they have changed.
	isBesideOldEdit map[string]bool
	// hasUnseenRestore means that no command has run on the whole tree since a part of it was restored.
	hasUnseenRestore bool
}

// model runs real commands on two working copies, and compares each result with what their users did.
type model struct {
	*testing.T
	random     *rand.Rand
	allocation *client.Allocation
	prefix     string
	directory  string
	copies     [2]*modelTree
	backups    [2][]*modelTree
	stored     map[string]string
	// ancestors has what each content derives from, itself included. authors has the index of the copy that saved it.
	ancestors map[string]contentSet
	authors   map[string]int
	wasStored map[string]bool
	counts    map[string]int
	logMutex  sync.Mutex
	log       []string
}

func (m *model) logStep(format string, arguments ...any) {
	m.logMutex.Lock()
	defer m.logMutex.Unlock()
	m.log = append(m.log, strings.ReplaceAll(fmt.Sprintf(format, arguments...), m.directory, ""))
}

func pickItem[T any](m *model, items ...T) T { return items[m.random.IntN(len(items))] }

func (m *model) makePath() string { return fmt.Sprint(m.directory, "/", m.random.Uint64()) }

func (m *model) copyPath(source, target string, keepsTimes bool) {
	flags := map[bool]string{true: "-Rp", false: "-R"}[keepsTimes]
	output, err := exec.Command("cp", flags, source, target).CombinedOutput()
	require.NoError(m, err, "%s", output)
}

func listNames(directory string) []string {
	return slices.DeleteFunc(slices.Clone(modelNames), func(name string) bool {
		return name != directory && !strings.HasPrefix(name, storedtree.MakePrefix(directory))
	})
}

func (m *model) readLocal(tree *modelTree) map[string]string {
	contents := map[string]string{}
	for _, name := range modelNames {
		content, err := os.ReadFile(tree.path + "/" + name)
		require.True(m, err == nil || errors.Is(err, os.ErrNotExist), err)
		contents[name] = string(content)
	}
	return contents
}

func (m *model) readStored() map[string]string {
	contents := map[string]string{}
	for _, name := range modelNames {
		content, _, err := m.allocation.Get(m.Context(), m.prefix+name)
		require.True(m, err == nil || errors.Is(err, client.ErrNotFound), err)
		contents[name] = string(content)
	}
	return contents
}

// saveFile writes in place, by a rename, or in place with the previous size and time.
func (m *model) saveFile(index int, name string) {
	tree, content, method := m.copies[index], fmt.Sprintf("%04d", len(m.authors)), m.random.IntN(3)
	m.logStep("copy %d: save %s as %s by method %d", index, name, content, method)
	path := tree.path + "/" + name
	previous, _ := os.Stat(path)
	if method == 0 {
		require.NoError(m, errors.Join(os.WriteFile(path+"~", []byte(content), 0o666), os.Rename(path+"~", path)))
	} else {
		require.NoError(m, os.WriteFile(path, []byte(content), 0o666))
	}
	if method == 1 && previous != nil {
		require.NoError(m, os.Chtimes(path, time.Time{}, previous.ModTime()))
	}
	tree.seen[name] = tree.seen[name].add(content)
	m.ancestors[content], m.authors[content] = tree.seen[name], index
}

func (m *model) cloneTree(tree *modelTree, path string, keepsTimes bool) *modelTree {
	m.copyPath(tree.path, path, keepsTimes)
	return &modelTree{
		path, maps.Clone(tree.seen), maps.Clone(tree.synced), maps.Clone(tree.recorded), maps.Clone(tree.isUncertain),
		maps.Clone(tree.isBesideOldEdit), tree.hasUnseenRestore,
	}
}

func (t *modelTree) markRestored(directory string) {
	t.hasUnseenRestore = true
	for _, name := range listNames(directory) {
		t.isUncertain[name] = true
	}
}

// restoreBackup restores all of a backup or one directory of it, or exchanges that directory with the current one.
func (m *model) restoreBackup(index int) {
	tree, backupIndex, directory := m.copies[index], m.random.IntN(len(m.backups[index])), pickItem(m, modelDirectories...)
	backup, keepsTimes, kind := m.backups[index][backupIndex], m.random.IntN(2) == 0, pickItem(m, "restore all", "restore part", "swap")
	m.logStep("copy %d: %s, backup %d, directory %s, keepsTimes=%v", index, kind, backupIndex, directory, keepsTimes)
	current, saved := tree.path+"/"+directory, backup.path+"/"+directory
	switch {
	case kind == "restore all" && backup.hasUnseenRestore:
		return // In a copy of the whole tree, nothing shows which directory had been replaced.
	case kind == "restore all":
		require.NoError(m, os.RemoveAll(tree.path))
		m.copies[index] = m.cloneTree(backup, tree.path, keepsTimes)
		for name, content := range m.readLocal(backup) {
			// An edit that precedes the copying of the record may have come from another copy.
			if content != "" && content != backup.synced[name] {
				m.copies[index].isUncertain[name] = true
			}
		}
		m.runCommand(index, command{Policy: plan.Policy{IsUpload: m.random.IntN(2) == 0, Delete: true}})
	case kind == "swap":
		temporary := m.makePath()
		require.NoError(m, errors.Join(os.Rename(current, temporary), os.Rename(saved, current), os.Rename(temporary, saved)))
		for _, name := range listNames(directory) {
			tree.seen[name], backup.seen[name] = backup.seen[name], tree.seen[name]
		}
		backup.markRestored(directory)
	default:
		require.NoError(m, os.RemoveAll(current))
		m.copyPath(saved, current, keepsTimes)
		for _, name := range listNames(directory) {
			tree.seen[name] = backup.seen[name]
		}
	}
	tree.markRestored(directory)
	m.counts[kind]++
}

type command struct {
	plan.Policy
	// name is a subdirectory, or a file if isSingle.
	name     string
	isSingle bool
	// stopAfter, unless 0, is the number of progress reports after which the command is cancelled.
	stopAfter int64
	// isKilled discards what the command has recorded after its intents.
	isKilled bool
}

func (m *model) executeCommand(tree *modelTree, c command) (conflictCount int) {
	ctx, cancel := context.WithCancel(m.Context())
	defer cancel()
	var reportCount atomic.Int64
	var intents []byte
	recordPath := tree.path + "/.ostraka/record.db"
	progress := &testProgress{printMessage: m.logStep, onReport: func() {
		if reportCount.Add(1) == c.stopAfter {
			cancel()
		}
	}}
	progress.onTotal = sync.OnceFunc(func() {
		intents, _ = os.ReadFile(recordPath)
		progress.onReport()
	})
	defer switchAccount(m.T, m.random.IntN(2))()
	options := Options{Policy: c.Policy, IsRecursive: !c.isSingle, Progress: progress}
	summary, err := runTransfer(ctx, m.allocation, tree.path+"/"+c.name, m.prefix+c.name, options)
	if ctx.Err() == nil {
		require.NoError(m, err)
	}
	if c.isKilled && intents != nil {
		m.counts["killed"]++
		require.NoError(m, os.WriteFile(recordPath, intents, 0))
	}
	if summary == nil {
		return 0
	}
	return summary.ConflictCount + summary.SkippedCount
}

// runCommand checks each name after the command. It returns the number of conflicts and skipped entries.
func (m *model) runCommand(index int, c command) int {
	m.logStep("copy %d: %+v", index, c)
	tree := m.copies[index]
	oldLocal, oldStored := m.readLocal(tree), m.stored
	for name, content := range oldLocal {
		// An edit that a touch has moved to the past equals a draft from a backup.
		info, err := os.Stat(tree.path + "/" + name)
		if err == nil && content != tree.synced[name] && info.ModTime().Before(time.Now().Add(-time.Hour)) {
			for _, sibling := range listNames(plan.GetParentName(name)) {
				tree.isBesideOldEdit[sibling] = true
			}
		}
	}
	conflictCount := m.executeCommand(tree, c)
	local, stored := m.readLocal(tree), m.readStored()
	m.logStep("    local %v, stored %v", local, stored)
	m.stored = stored
	mayConflict := false
	for _, name := range modelNames {
		change := nameChange{name, oldLocal[name], oldStored[name], local[name], stored[name]}
		isInScope := slices.Contains(listNames(c.name), name)
		require.True(m, change.local == change.oldLocal || (isInScope && !c.IsUpload), "the local %s changed", name)
		require.True(m, change.stored == change.oldStored || (isInScope && c.IsUpload), "the stored %s changed", name)
		if !isInScope {
			continue
		}
		m.requireNoLoss(index, c, change)
		isInDoubt := tree.isBesideOldEdit[name] && conflictCount > 0 && change.oldLocal != tree.synced[name] &&
			change.local == change.oldLocal && change.stored == change.oldStored
		if tree.isUncertain[name] || c.stopAfter != 0 || isInDoubt {
			mayConflict = true
		} else if m.requireResult(tree, c, change, conflictCount) {
			require.Positive(m, conflictCount, "the conflict of %s is not reported", name)
			mayConflict = true
			m.counts["conflict"]++
		}
		m.updateModel(index, c, change)
	}
	require.True(m, mayConflict || conflictCount == 0, "a conflict is false")
	tree.hasUnseenRestore = tree.hasUnseenRestore && c.name != ""
	return conflictCount
}

type nameChange struct{ name, oldLocal, oldStored, local, stored string }

// requireNoLoss holds after any backup or interruption.
func (m *model) requireNoLoss(index int, c command, n nameChange) {
	tree := m.copies[index]
	if n.oldLocal != "" && n.local != n.oldLocal {
		paths, _ := filepath.Glob(tree.path + "/.ostraka/trash/*/" + n.name)
		require.True(m, slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return string(content) == n.oldLocal
		}), "the replaced %s is not in the trash", n.name)
		require.True(m, c.Force || m.wasStored[n.oldLocal], "the download replaced a local edit of %s", n.name)
	}
	if c.Force || n.stored == n.oldStored {
		return
	}
	for _, content := range m.ancestors[n.oldStored] {
		// A directory that a job has generated again may replace the working copy's own uploads.
		require.True(m, m.authors[content] == index || !m.wasStored[content] || slices.Contains(tree.seen[n.name], content),
			"the upload reverted the content %s of %s, which the local file never had", content, n.name)
	}
	require.NotContains(m, tree.recorded[n.name], n.stored, "the upload stored replaced or deleted content of %s again", n.name)
}

// requireResult is the table of docs/cli.md.
func (m *model) requireResult(tree *modelTree, c command, n nameChange, conflictCount int) (isConflict bool) {
	base, source, destination, actual := tree.synced[n.name], n.oldStored, n.oldLocal, n.local
	if c.IsUpload {
		source, destination, actual = n.oldLocal, n.oldStored, n.stored
	}
	expected := destination
	switch {
	case source == destination, source == "" && (!c.Delete || (base == "" && (!c.Force || !c.IsUpload))):
	case source == "" && c.IsUpload && destination == base && conflictCount > 0:
		expected = actual // The file may have been renamed to one that was not stored.
	case c.Force || destination == base || (destination == "" && !c.IsUpload):
		expected = source
		m.counts[fmt.Sprintf("upload=%v deletion=%v", c.IsUpload, source == "")]++
	default:
		isConflict = source != base
	}
	require.Equal(m, expected, actual, "the destination of %s", n.name)
	return isConflict
}

func (m *model) updateModel(index int, c command, n nameChange) {
	tree := m.copies[index]
	m.wasStored[n.stored] = true
	if n.local != n.oldLocal {
		tree.seen[n.name] = m.ancestors[n.local]
	}
	if n.stored == "" && n.oldStored != "" {
		tree.recorded[n.name] = nil // The user who deleted a file may bring it back.
	}
	switch {
	case c.stopAfter != 0:
		tree.isUncertain[n.name] = true
	case n.local == n.stored:
		tree.synced[n.name], tree.isUncertain[n.name] = n.local, tree.isUncertain[n.name] && c.name != ""
		tree.isBesideOldEdit[n.name] = false
		if n.local != "" {
			tree.recorded[n.name] = tree.recorded[n.name].add(n.local)
		} else {
			tree.seen[n.name] = nil
		}
	}
}

func (m *model) runStep(hasFaults bool) {
	index, name := m.random.IntN(2), pickItem(m, modelNames...)
	path := m.copies[index].path + "/" + name
	c := command{Policy: plan.Policy{IsUpload: m.random.IntN(2) == 0, Delete: m.random.IntN(2) == 0}}
	switch step := m.random.IntN(21); {
	case step < 5:
		m.saveFile(index, name)
	case step == 5 || step == 20:
		m.logStep("copy %d: delete %s", index, name)
		require.NoError(m, os.RemoveAll(path))
		if step == 20 { // Most other deletions are undone by a download before they reach the other copy.
			m.runCommand(index, command{Policy: plan.Policy{IsUpload: true, Delete: true}})
			m.runCommand(1-index, command{Policy: plan.Policy{Delete: c.Delete}})
		}
	case step == 6:
		m.logStep("copy %d: touch %s", index, name)
		_ = os.Chtimes(path, time.Time{}, time.Unix(m.random.Int64N(1<<31), 1)) // It may be absent.
	case step == 7:
		m.logStep("copy %d: create backup %d", index, len(m.backups[index]))
		m.backups[index] = append(m.backups[index], m.cloneTree(m.copies[index], m.makePath(), true))
	case step < 10 && hasFaults && len(m.backups[index]) > 0:
		m.restoreBackup(index)
	case step < 12:
		if (c.IsUpload && m.readLocal(m.copies[index])[name] != "") || (!c.IsUpload && m.stored[name] != "") {
			m.runCommand(index, command{Policy: plan.Policy{IsUpload: c.IsUpload, Force: true}, name: name, isSingle: true})
		}
	default:
		if c.name = pickItem(m, "", "", pickItem(m, modelDirectories...)); hasFaults && step < 14 {
			c.stopAfter, c.isKilled = 1+m.random.Int64N(5), m.random.IntN(3) > 0
		}
		m.runCommand(index, c)
	}
}

// requireProgress checks that --force resolves everything, and that a later save then arrives without a conflict.
func (m *model) requireProgress() {
	require.Zero(m, m.runCommand(0, command{Policy: plan.Policy{IsUpload: true, Force: true, Delete: true}}))
	for _, name := range modelNames {
		m.saveFile(0, name)
	}
	require.Zero(m, m.runCommand(0, command{Policy: plan.Policy{IsUpload: true}}))
	require.Zero(m, m.runCommand(1, command{Policy: plan.Policy{Force: true}}))
	m.saveFile(1, pickItem(m, modelNames...))
	require.Zero(m, m.runCommand(1, command{Policy: plan.Policy{IsUpload: true}})+m.runCommand(0, command{}))
	require.Equal(m, m.stored, m.readLocal(m.copies[0]))
	require.Equal(m, m.stored, m.readLocal(m.copies[1]))
}

func (m *model) runSchedule(hasFaults bool) {
	defer func() {
		if m.Failed() {
			m.Log(strings.Join(m.log, "\n"))
		}
	}()
	for index := range m.copies {
		m.copies[index] = &modelTree{
			fmt.Sprint(m.directory, "/", index), map[string]contentSet{}, map[string]string{}, map[string]contentSet{},
			map[string]bool{}, map[string]bool{}, false,
		}
	}
	for _, name := range modelDirectories {
		directory := m.copies[0].path + "/" + name
		require.NoError(m, errors.Join(os.MkdirAll(directory, 0o777), os.WriteFile(directory+"/asset", []byte(name), 0o666)))
	}
	m.runCommand(0, command{Policy: plan.Policy{IsUpload: true}})
	m.runCommand(1, command{})
	for range stepCount {
		m.runStep(hasFaults)
	}
	m.requireProgress()
}

func TestWorkingCopiesFollowTheModel(t *testing.T) {
	allocation := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film").Allocation
	defer syscall.Umask(syscall.Umask(0o002))
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			m := &model{
				T: t, random: rand.New(rand.NewPCG(seed, 0)), allocation: allocation, prefix: fmt.Sprint("tree-", seed, "/"),
				directory: createSharedDirectory(t),
				ancestors: map[string]contentSet{}, authors: map[string]int{}, wasStored: map[string]bool{}, counts: counts,
			}
			m.runSchedule(seed%4 != 0)
		})
	}
	t.Log(counts)
	require.Len(t, counts, 9, "the schedules miss a kind of step or result")
}
