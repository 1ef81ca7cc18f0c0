package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/stretchr/testify/require"
)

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
		putFile(p.T, p.allocation, "tree/"+name, []byte(content))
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
	p.put(exitConflict, p.first, "--delete")
	p.put(exitConflict, p.first, "--delete")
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
	for _, content := range []string{"c1", "c2", "c1"} {
		output := p.TempDir()
		require.NoError(p, errors.Join(os.Mkdir(output+"/assets", 0o755), exec.Command("cp", "-p", p.first+"/a", output+"/assets").Run()))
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
	promoteTake("before-own-edit")

	p.fetchStoredChanges("stored", "sub/c", "sub/new")
	promoteTake("take")

	p.runCommand(0, "cp", "-r", p.remote+"/sub", p.remote+"/previous")
	p.get(0, p.first)
	p.fetchStoredChanges("release", "sub/c")
	promoteTake("previous")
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
			putFile(p.T, p.allocation, "tree/sub/c", []byte("c1"))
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

	// A rename within the working copy stays an edit, if it undoes only that working copy's own edits.
	backup := p.copySubdirectory(p.first + "/before-own-edit")
	time.Sleep(fileTimeResolution)
	p.writeFile(p.first, "sub/c", "own edit")
	p.put(0, p.first)
	p.replaceSubdirectory(backup)
	p.put(0, p.first, "--delete")
	p.requireStored(readTree(p.T, p.first))
}
