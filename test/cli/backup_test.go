package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/harness"
)

func TestWorkingCopyRecognizesBackups(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){
		"backup-chmod":    checkChmodDoesNotHideBackup,
		"backup-part":     checkCommandOnAPartDoesNotHideBackup,
		"backup-inside":   checkBackupInsideWorkingCopyRevertsNothing,
		"staged-render":   checkRenderBegunBeforeDownloadIsAnEdit,
		"promoted-take":   checkRenamedTakeIsAnEdit,
		"backup-future":   checkFutureTimeDoesNotHideBackup,
		"render-parts":    checkRenderStoredInPartsIsAnEdit,
		"fetched-chmod":   checkFetchedChmodDoesNotHideBackup,
		"backup-fetched":  checkDownloadDoesNotHideBackup,
		"backup-tar":      checkTruncatedTimesDoNotHideBackup,
		"edited-future":   checkEditOfFutureFileDoesNotHideBackup,
		"render-fetched":  checkRenderWithFetchedFilesIsAnEdit,
		"render-future":   checkRenderWithFutureTimesIsAnEdit,
		"restored":        checkCopiedSubdirectoryRevertsNothing,
		"moved-back":      checkOlderNestedSubdirectoryRevertsNothing,
		"withdrawn":       checkBackupUndoesNoDeletion,
		"siblings":        checkCopiedSubdirectoryLeavesItsSiblings,
		"assets":          checkOldFilesLeaveNewOnesBesideThem,
		"regenerated":     checkRegeneratedSubdirectoryIsAnEdit,
		"backup-no-times": checkBackupWithoutTimesRevertsNothing,
		"backup-edited":   checkEditedBackupRevertsNothing,
		"backup-draft":    checkBackupOfADraftRevertsNothing,
		"render-status":   checkRenderMayRepeatItsStatus,
		"backup-in-place": checkBackupCopiedOverFilesRevertsNothing,
	})
}

// copySubdirectory copies sub of p.first to target, with its times.
func (p *copyPair) copySubdirectory(target string) string {
	time.Sleep(fileTimeResolution)
	require.NoError(p, exec.Command("cp", "-Rp", p.first+"/sub", target).Run())
	return target
}

// fetchStoredChanges lets another writer save names, and fetches them into p.first.
func (p *copyPair) fetchStoredChanges(content string, names ...string) {
	time.Sleep(fileTimeResolution)
	for _, name := range names {
		harness.PutFile(p.T, p.allocation, "tree/"+name, []byte(content))
	}
	p.get(0, p.first)
	time.Sleep(fileTimeResolution)
}

// replaceSubdirectory renames source to sub of p.first.
func (p *copyPair) replaceSubdirectory(source string) {
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), os.Rename(source, p.first+"/sub")))
}

func (p *copyPair) updateChangeTimes() {
	require.NoError(p, exec.Command("chmod", "-R", "u+w", p.first+"/sub").Run())
}

// requireLastingConflict runs put -r --delete twice, because the first updates the record.
func (p *copyPair) requireLastingConflict() {
	p.Helper()
	expected := fetchTree(p.T, p.cluster, p.remote+"/sub")
	p.put(harness.ExitConflict, p.first, "--delete")
	p.put(harness.ExitConflict, p.first, "--delete")
	require.Equal(p, expected, fetchTree(p.T, p.cluster, p.remote+"/sub"))
}

func checkChmodDoesNotHideBackup(p *copyPair) {
	backup := p.copySubdirectory(p.TempDir() + "/backup")
	p.fetchStoredChanges("c1", "sub/c", "sub/new")
	p.replaceSubdirectory(backup)
	p.updateChangeTimes()
	p.requireLastingConflict()
}

func checkCommandOnAPartDoesNotHideBackup(p *copyPair) {
	p.fetchStoredChanges("first", "sub/comp/script")
	require.NoError(p, os.Remove(p.first+"/sub/c"))
	p.put(0, p.first, "--delete")
	backup := p.copySubdirectory(p.TempDir() + "/backup")
	p.fetchStoredChanges("second", "sub/light/rig")
	p.replaceSubdirectory(backup)
	p.runCommand(0, "put", "-r", p.first+"/sub/comp", p.remote+"/sub/comp")
	p.requireLastingConflict()
}

func checkBackupInsideWorkingCopyRevertsNothing(p *copyPair) {
	for _, name := range []string{"sub/c", "sub/new"} {
		backup := p.copySubdirectory(p.first + "/backup")
		p.put(0, p.first, "--force", "--delete")
		p.fetchStoredChanges("stored", name)
		p.replaceSubdirectory(backup)
		p.requireLastingConflict()
	}
}

func checkRenderBegunBeforeDownloadIsAnEdit(p *copyPair) {
	for _, content := range []string{"c1", "c2", "c3"} {
		output := p.TempDir()
		assets := output + "/assets-" + content // A copy of a recorded file would make it an edited backup.
		require.NoError(p, errors.Join(os.Mkdir(assets, 0o755), exec.Command("cp", "-p", p.first+"/a", assets).Run()))
		p.fetchStoredChanges("stored", "sub/c", "sub/obsolete")
		p.writeFile(output, "c", content)
		p.replaceSubdirectory(output)
		p.put(0, p.first)
		p.put(0, p.first, "--delete")
		p.requireStored(readTree(p.T, p.first))
	}
}

func checkRenamedTakeIsAnEdit(p *copyPair) {
	promoteTake := func(name string) {
		p.replaceSubdirectory(p.first + "/" + name)
		p.updateChangeTimes()
		p.put(0, p.first, "--delete")
		p.requireStored(readTree(p.T, p.first))
	}
	p.copySubdirectory(p.first + "/before-own-edit")
	time.Sleep(fileTimeResolution)
	require.NoError(p, os.Mkdir(p.first+"/take", 0o755))
	for _, name := range []string{"take/c", "sub/c", "sub/own"} {
		p.writeFile(p.first, name, name)
	}
	p.put(0, p.first)
	// This one has an earlier version of sub/c, like a backup.
	p.replaceSubdirectory(p.first + "/before-own-edit")
	p.requireLastingConflict()
	p.put(0, p.first, "--delete", "--force")

	p.fetchStoredChanges("stored", "sub/c", "sub/new")
	promoteTake("take")

	p.runCommand(0, "cp", "-r", p.remote+"/sub", p.remote+"/previous")
	p.get(0, p.first)
	p.fetchStoredChanges("release", "sub/c")
	p.replaceSubdirectory(p.first + "/previous")
	p.requireLastingConflict()
}

func checkFutureTimeDoesNotHideBackup(p *copyPair) {
	for _, name := range []string{"sub/new", "sub/c"} {
		p.setTime(p.first, "sub/c", time.Now().Add(time.Hour))
		p.put(0, p.first, "--force", "--delete")
		backup := p.copySubdirectory(p.TempDir() + "/backup")
		p.fetchStoredChanges("stored", name)
		require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), exec.Command("cp", "-Rp", backup, p.first+"/sub").Run()))
		p.requireLastingConflict()
	}
}

func checkRenderStoredInPartsIsAnEdit(p *copyPair) {
	output := p.TempDir()
	p.fetchStoredChanges("stored", "sub/obsolete")
	p.writeFile(output, "c", "c1")
	p.replaceSubdirectory(output)
	p.runCommand(0, "put", p.first+"/sub/c", p.remote+"/sub/c")
	p.put(0, p.first, "--delete")
	p.requireStored(readTree(p.T, p.first))
}

func checkFetchedChmodDoesNotHideBackup(p *copyPair) {
	backup := p.copySubdirectory(p.first + "/backup")
	p.put(0, p.first)
	p.get(0, p.second)
	require.NoError(p, os.Chmod(p.second+"/backup/c", 0o700))
	p.put(0, p.second)
	p.fetchStoredChanges("stored", "sub/c", "sub/new")
	p.replaceSubdirectory(backup)
	p.requireLastingConflict()
}

func checkDownloadDoesNotHideBackup(p *copyPair) {
	for _, isStoredAgain := range []bool{true, false} {
		backup := p.copySubdirectory(p.TempDir() + "/backup")
		p.fetchStoredChanges("stored", "sub/new")
		p.replaceSubdirectory(backup)
		p.updateChangeTimes()
		if isStoredAgain {
			harness.PutFile(p.T, p.allocation, "tree/sub/c", []byte("c1"))
		}
		p.runCommand(0, "get", p.remote+"/sub/c", p.first+"/sub/c")
		p.requireLastingConflict()
		p.put(0, p.first, "--force", "--delete")
		p.fetchStoredChanges("c2", "sub/c") // Without a stored time, each download gives the file a new one.
	}
}

// truncateModTime sets the modification time that an extraction with tar gives path.
func (p *copyPair) truncateModTime(path string) {
	info, err := os.Stat(path)
	require.NoError(p, err)
	require.NoError(p, os.Chtimes(path, time.Time{}, info.ModTime().Truncate(time.Second)))
}

// copyToSubdirectory creates sub of p.first again, as a copy of source with its times.
func (p *copyPair) copyToSubdirectory(source string) {
	time.Sleep(fileTimeResolution)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), exec.Command("cp", "-Rp", source, p.first+"/sub").Run()))
}

// makeModTime returns a time at offset from now, with a fraction of a second.
func makeModTime(offset time.Duration) time.Time {
	return time.Now().Truncate(time.Second).Add(offset + time.Second/2)
}

func checkTruncatedTimesDoNotHideBackup(p *copyPair) {
	p.setTime(p.first, "sub/c", makeModTime(time.Hour))
	p.put(0, p.first)
	backup := p.copySubdirectory(p.TempDir() + "/backup")
	p.truncateModTime(backup + "/c")
	p.fetchStoredChanges("stored", "sub/c", "sub/new")
	p.copyToSubdirectory(backup)
	p.requireLastingConflict()

	for _, name := range []string{"sub/c", "sub/new"} {
		p.setTime(p.first, "sub/c", makeModTime(-time.Hour))
		backup = p.copySubdirectory(p.first + "/backup")
		p.truncateModTime(backup + "/c")
		p.put(0, p.first, "--force", "--delete")
		p.fetchStoredChanges("stored", name)
		p.replaceSubdirectory(backup)
		p.requireLastingConflict()
	}
}

func checkEditOfFutureFileDoesNotHideBackup(p *copyPair) {
	for index, content := range []string{"c1", "c0"} { // The second save changes only the time.
		p.setTime(p.first, "sub/c", makeModTime(time.Duration(index+1)*time.Hour))
		p.put(0, p.first, "--force", "--delete")
		backup := p.copySubdirectory(p.TempDir() + "/backup")
		p.writeFile(p.first, "sub/c", content)
		p.writeFile(p.first, "sub/new", content)
		p.put(0, p.first)
		p.copyToSubdirectory(backup)
		p.requireLastingConflict()
	}
}

func checkRenderWithFetchedFilesIsAnEdit(p *copyPair) {
	for _, content := range []string{"c1", "c2"} {
		output := p.TempDir()
		p.fetchStoredChanges("stored "+content, "sub/c", "sub/input", "sub/obsolete")
		p.writeFile(output, "c", content)
		p.replaceSubdirectory(output)
		p.runCommand(0, "get", p.remote+"/sub/input", p.first+"/sub/input")
		p.runCommand(0, "put", "-r", p.first+"/sub/c", p.remote+"/sub/c")
		p.runCommand(0, "get", p.remote+"/sub/c", p.first+"/sub/c")
		p.put(0, p.first, "--delete")
		p.requireStored(readTree(p.T, p.first))
	}
}

// The output has one size, and comes from a clock that is ahead, has a fixed time, or has the local time.
func checkRenderWithFutureTimesIsAnEdit(p *copyPair) {
	ahead := makeModTime(time.Hour)
	for index, modTime := range []time.Time{ahead, ahead, ahead.Add(time.Millisecond), ahead.Add(time.Second), {}, ahead.Add(time.Minute)} {
		time.Sleep(fileTimeResolution)
		output := writeTree(p.T, map[string]string{"c": fmt.Sprint("c", index+1), fmt.Sprint("log", index): ""})
		p.setTime(output, "c", modTime)
		p.copyToSubdirectory(output)
		p.writeFile(p.first, "sub/status", "ok")
		p.put(0, p.first, "--delete")
		p.requireStored(readTree(p.T, p.first))
	}
}

// fileTimeResolution exceeds the tick of the clock that dates files.
const fileTimeResolution = 20 * time.Millisecond

func checkCopiedSubdirectoryRevertsNothing(p *copyPair) {
	backup := p.TempDir() + "/sub"
	require.NoError(p, exec.Command("cp", "-Rp", p.second+"/sub", backup).Run())
	time.Sleep(fileTimeResolution)
	p.writeFile(p.first, "sub/c", "c1")
	p.writeFile(p.first, "sub/new", "n1")
	p.put(0, p.first)
	p.get(0, p.second)
	time.Sleep(fileTimeResolution)
	require.NoError(p, errors.Join(os.RemoveAll(p.second+"/sub"), exec.Command("cp", "-Rp", backup, p.second+"/sub").Run()))
	require.Contains(p, p.put(harness.ExitConflict, p.second, "--delete").Stderr, "conflict: "+p.second+"/sub/new")
	p.writeFile(p.second, "sub/c", "edit of the backup")
	p.put(harness.ExitConflict, p.second, "--delete")
	p.requireStored(readTree(p.T, p.first))

	p.runCommand(0, "rm", p.remote+"/sub/c")
	p.put(harness.ExitConflict, p.second)
	require.Equal(p, map[string]string{"new": "n1"}, fetchTree(p.T, p.cluster, p.remote+"/sub"))
}

func checkOlderNestedSubdirectoryRevertsNothing(p *copyPair) {
	backup := p.TempDir() + "/shots"
	for _, name := range []string{"010/scene", "020/scene"} {
		harness.PutFile(p.T, p.allocation, "tree/shots/"+name, []byte("first"))
	}
	p.get(0, p.first)
	require.NoError(p, os.Rename(p.first+"/shots", backup))
	time.Sleep(fileTimeResolution)
	for _, name := range []string{"020/scene", "030/scene"} {
		harness.PutFile(p.T, p.allocation, "tree/shots/"+name, []byte("second"))
	}
	p.get(0, p.first)
	expected := readTree(p.T, p.first)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/shots"), os.Rename(backup, p.first+"/shots")))
	p.writeFile(p.first, "shots/020/scene", "edit of the backup")
	p.put(harness.ExitConflict, p.first, "--delete")
	p.requireStored(expected)
}

func checkBackupUndoesNoDeletion(p *copyPair) {
	backup := p.TempDir() + "/sub"
	require.NoError(p, exec.Command("cp", "-Rp", p.first+"/sub", backup).Run())
	time.Sleep(fileTimeResolution)
	p.writeFile(p.first, "sub/c", "c1")
	p.put(0, p.first)
	p.get(0, p.second)
	p.runCommand(0, "rm", p.remote+"/sub/c")
	time.Sleep(fileTimeResolution)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), exec.Command("cp", "-Rp", backup, p.first+"/sub").Run()))
	require.NoError(p, errors.Join(os.RemoveAll(p.second+"/sub"), os.Rename(backup, p.second+"/sub")))
	for _, directory := range []string{p.first, p.first, p.second, p.second} {
		p.put(harness.ExitConflict, directory)
	}
	p.requireStored(map[string]string{"a": "a0", "b": "b0"})
}

func checkCopiedSubdirectoryLeavesItsSiblings(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/sub/plates/frame", nil)
	time.Sleep(fileTimeResolution)
	p.get(0, p.first)
	time.Sleep(fileTimeResolution)
	plates, backup := p.first+"/sub/plates", p.TempDir()+"/plates"
	require.NoError(p, errors.Join(os.Rename(plates, backup), exec.Command("cp", "-Rp", backup, plates).Run(), os.Remove(p.first+"/sub/c")))
	p.put(0, p.first, "--delete")
	p.requireStored(readTree(p.T, p.first))
}

func checkOldFilesLeaveNewOnesBesideThem(p *copyPair) {
	assets, delivery := writeTree(p.T, map[string]string{"grade": "first"}), writeTree(p.T, map[string]string{"grade": "first"})
	for _, content := range []string{"c1", "c2"} {
		time.Sleep(fileTimeResolution)
		require.NoError(p, errors.Join(
			os.RemoveAll(p.first+"/sub"), os.Mkdir(p.first+"/sub", 0o755), exec.Command("cp", "-Rp", assets, p.first+"/sub/assets").Run()))
		p.writeFile(p.first, "sub/c", content)
		p.put(0, p.first)
	}
	p.writeFile(p.first, "save", "c3")
	require.NoError(p, errors.Join(
		os.RemoveAll(p.first+"/sub/assets"), os.Rename(delivery, p.first+"/sub/assets"), os.Rename(p.first+"/save", p.first+"/sub/c")))
	p.put(0, p.first)
	p.requireStored(readTree(p.T, p.first))
}

func checkRegeneratedSubdirectoryIsAnEdit(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/sub/obsolete", nil)
	p.get(0, p.second)
	for _, status := range []string{"ok", "failed", "done"} {
		time.Sleep(fileTimeResolution)
		require.NoError(p, errors.Join(os.RemoveAll(p.second+"/sub"), os.Mkdir(p.second+"/sub", 0o755)))
		p.writeFile(p.second, "sub/c", status)
		require.NoError(p, exec.Command("cp", "-p", p.second+"/a", p.second+"/sub/asset").Run())
		p.writeFile(p.second, "sub/log-"+status, "")
		p.put(0, p.second, "--delete", "--atomic")
		p.requireStored(readTree(p.T, p.second))
	}
	// Only the asset has a recorded name.
	time.Sleep(fileTimeResolution)
	require.NoError(p, errors.Join(
		os.RemoveAll(p.second+"/sub"), os.Mkdir(p.second+"/sub", 0o755), exec.Command("cp", "-p", p.second+"/a", p.second+"/sub/asset").Run()))
	p.writeFile(p.second, "sub/new", "output")
	p.put(0, p.second, "--delete")
	p.requireStored(readTree(p.T, p.second))
}

func checkBackupWithoutTimesRevertsNothing(p *copyPair) {
	for _, isOwnChange := range []bool{false, true} {
		backup := p.copySubdirectory(p.TempDir() + "/backup")
		if isOwnChange {
			p.writeFile(p.first, "sub/c", "own")
			p.put(0, p.first)
		} else {
			p.fetchStoredChanges("stored", "sub/c", "sub/new")
		}
		require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), exec.Command("cp", "-R", backup, p.first+"/sub").Run()))
		p.requireLastingConflict()
		p.put(0, p.first, "--force", "--delete")
	}
}

func checkEditedBackupRevertsNothing(p *copyPair) {
	p.writeFile(p.first, "sub/notes", "unchanged")
	p.put(0, p.first)
	backup := p.copySubdirectory(p.TempDir() + "/backup")
	p.fetchStoredChanges("stored", "sub/c", "sub/new")
	p.copyToSubdirectory(backup)
	p.writeFile(p.first, "sub/c", "edit of the backup")
	p.runCommand(harness.ExitConflict, "put", "-r", p.first+"/sub/c", p.remote+"/sub/c")
	p.requireLastingConflict()
}

func checkBackupCopiedOverFilesRevertsNothing(p *copyPair) {
	backup := p.copySubdirectory(p.TempDir() + "/backup")
	for index := range 20 {
		harness.PutFile(p.T, p.allocation, "tree/sub/c", fmt.Append(nil, index))
		p.get(0, p.first)
	}
	require.NoError(p, exec.Command("cp", backup+"/c", p.first+"/sub").Run())
	p.requireLastingConflict()
	p.runCommand(0, "put", p.first+"/sub/c", p.remote+"/sub/c")
	p.put(0, p.first)
}

// No transfer has recorded the content that the backup has.
func checkBackupOfADraftRevertsNothing(p *copyPair) {
	copyOverFiles := func(source string) { require.NoError(p, exec.Command("cp", "-p", source+"/c", p.first+"/sub").Run()) }
	for index, restore := range []func(string){p.copyToSubdirectory, p.replaceSubdirectory, copyOverFiles} {
		p.writeFile(p.first, "sub/c", fmt.Sprint("draft ", index))
		backup := p.copySubdirectory(p.TempDir() + "/backup")
		p.writeFile(p.first, "sub/c", fmt.Sprint("final ", index))
		if p.put(0, p.first); index > 0 {
			p.fetchStoredChanges(fmt.Sprint("stored ", index), "sub/c", "sub/new")
		}
		restore(backup)
		p.requireLastingConflict()
		p.get(0, p.first, "--force")
	}
}

func checkRenderMayRepeatItsStatus(p *copyPair) {
	frames := []string{"sub/1", "sub/2", "sub/3", "sub/4", "sub/5"}
	p.fetchStoredChanges("of another machine", frames...)
	for index, status := range []string{"c0", "failed", "c0", "failed", "c0"} {
		if isDirectoryNew := index < 3; isDirectoryNew {
			p.replaceSubdirectory(p.TempDir())
		}
		for _, name := range frames {
			p.writeFile(p.first, name, fmt.Sprint(name, index))
		}
		p.writeFile(p.first, "sub/c", status)
		p.writeFile(p.first, "sub/stderr", status[2:])
		p.put(0, p.first, "--delete")
		p.requireStored(readTree(p.T, p.first))
	}
}
