package test

import (
	"errors"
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
