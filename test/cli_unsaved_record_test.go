package test

import (
	"errors"
	"os"
	"os/exec"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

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
	require.Contains(p, p.put(exitConflict, p.second, "--delete").Stderr, "conflict: "+p.second+"/sub/new")
	p.writeFile(p.second, "sub/c", "edit of the backup")
	p.put(exitConflict, p.second, "--delete")
	p.requireStored(readTree(p.T, p.first))

	p.runCommand(0, "rm", p.remote+"/sub/c")
	p.put(exitConflict, p.second)
	require.Equal(p, map[string]string{"new": "n1"}, fetchTree(p.T, p.cluster, p.remote+"/sub"))
}

func checkOlderNestedSubdirectoryRevertsNothing(p *copyPair) {
	backup := p.TempDir() + "/shots"
	for _, name := range []string{"010/scene", "020/scene"} {
		putFile(p.T, p.allocation, "tree/shots/"+name, []byte("first"))
	}
	p.get(0, p.first)
	require.NoError(p, os.Rename(p.first+"/shots", backup))
	time.Sleep(fileTimeResolution)
	for _, name := range []string{"020/scene", "030/scene"} {
		putFile(p.T, p.allocation, "tree/shots/"+name, []byte("second"))
	}
	p.get(0, p.first)
	expected := readTree(p.T, p.first)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/shots"), os.Rename(backup, p.first+"/shots")))
	p.writeFile(p.first, "shots/020/scene", "edit of the backup")
	p.put(exitConflict, p.first, "--delete")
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
		p.put(exitConflict, directory)
	}
	p.requireStored(map[string]string{"a": "a0", "b": "b0"})
}

func checkCopiedSubdirectoryLeavesItsSiblings(p *copyPair) {
	putFile(p.T, p.allocation, "tree/sub/plates/frame", nil)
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
	putFile(p.T, p.allocation, "tree/sub/obsolete", nil)
	p.get(0, p.second)
	for _, status := range []string{"ok", "failed", "ok"} {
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

// runWithState runs a command on the records in stateDirectory. Unless isWritable, it can read them, but not save them.
func (p *copyPair) runWithState(stateDirectory string, isWritable bool, expectedExitCode int, arguments ...string) {
	p.Helper()
	command := p.cluster.NewCommand(arguments...)
	if !isWritable { // The files of the tests fit in one block, and a record does not.
		command.Args = append([]string{"sh", "-c", `ulimit -f 1 && exec "$@"`, "sh", command.Path}, command.Args[1:]...)
		command.Path = "/bin/sh"
	}
	command.Env = append(command.Env, "XDG_STATE_HOME="+stateDirectory)
	requireExitCode(p.T, expectedExitCode, clustertest.RunCommand(p.T, command))
}

func checkUndoAfterUnsavedRecordIsKept(p *copyPair) {
	p.checkUndoIsKept(func(state string, arguments []string) { p.runWithState(state, false, 0, arguments...) })
}

func checkUndoOfAnotherAccountsTransferIsKept(p *copyPair) {
	p.checkUndoIsKept(func(_ string, arguments []string) {
		if arguments[1] == "-r" {
			arguments = append(arguments, "--force")
		}
		p.runWithState(p.TempDir(), true, 0, arguments...)
	})
}

func checkRestoreAfterAnotherAccountsDeletionIsKept(p *copyPair) {
	otherState, expected, restoreFlag := p.TempDir(), readTree(p.T, p.first), p.makeRestoreFlag()
	for _, name := range []string{"/a", "/sub"} {
		p.runWithState(otherState, true, 0, "get", "-r", p.remote, p.first)
		require.NoError(p, os.RemoveAll(p.first+name))
		p.put(0, p.first, "--delete")
		p.runCommand(0, "restore", p.remote+name, restoreFlag)
		p.runWithState(otherState, true, exitConflict, "put", "-r", "--delete", p.first, p.remote)
		p.requireStored(expected)
		p.get(0, p.first)
	}

	// Another account's deletion leaves that of an unchanged stored file possible.
	p.runWithState(otherState, true, 0, "get", "-r", p.remote, p.first)
	require.NoError(p, os.RemoveAll(p.first+"/sub"))
	p.put(0, p.first, "--delete")
	require.NoError(p, os.Remove(p.first+"/b"))
	p.runWithState(otherState, true, 0, "put", "-r", "--delete", p.first, p.remote)
	p.requireStored(map[string]string{"a": "a0"})
}

func checkChmodAndRmdirDoNotHideAnotherAccountsDeletion(p *copyPair) {
	otherState, expected, restoreFlag := p.TempDir(), readTree(p.T, p.first), p.makeRestoreFlag()
	time.Sleep(fileTimeResolution)
	p.updateChangeTimes()
	p.runWithState(otherState, true, 0, "get", "-r", p.remote, p.first)
	require.NoError(p, os.Remove(p.first+"/sub/c"))
	p.put(0, p.first, "--delete")
	require.NoError(p, os.Remove(p.first+"/sub"))
	p.runCommand(0, "restore", p.remote+"/sub/c", restoreFlag)
	p.runWithState(otherState, true, exitConflict, "put", "-r", "--delete", p.first, p.remote)
	p.requireStored(expected)
}

func checkDeletionAfterAnotherAccountsTouch(p *copyPair) {
	otherState := p.TempDir()
	p.runWithState(otherState, true, 0, "get", "-r", p.remote, p.first)
	p.setTime(p.first, "a", time.Now().Add(-time.Hour))
	require.NoError(p, os.Remove(p.first+"/b"))
	p.put(0, p.first, "--delete")
	require.NoError(p, os.Remove(p.first+"/a"))
	p.runWithState(otherState, true, 0, "put", "-r", "--delete", p.first, p.remote)
	p.requireStored(map[string]string{"sub/c": "c0"})
}

func checkLinkAndReadOnlyFileWithoutRecord(p *copyPair) {
	state, directory := p.TempDir(), p.TempDir()
	replaceLink := func(parent, target string) {
		require.NoError(p, errors.Join(os.RemoveAll(parent+"/latest"), os.Symlink(target, parent+"/latest")))
	}
	for _, target := range []string{"a", "b", "sub/c"} {
		replaceLink(p.first, target)
		require.NoError(p, errors.Join(os.Remove(p.first+"/a"), os.WriteFile(p.first+"/a", []byte(target), 0o444)))
		p.put(0, p.first)
		p.runWithState(state, false, 0, "get", "-r", p.remote, directory)
		for _, name := range []string{"/a", "/latest"} {
			require.Equal(p, describeTree(p.T, p.first)[name], describeTree(p.T, directory)[name])
		}
	}
	replaceLink(directory, "b")
	p.runWithState(state, false, exitConflict, "get", "-r", p.remote, directory)
}

// checkUndoIsKept undoes transfers that runTransfer makes without an update of the records in state.
func (p *copyPair) checkUndoIsKept(runTransfer func(state string, arguments []string)) {
	for _, transfer := range []string{"put -r", "put", "get -r", "get"} {
		state, directory := p.TempDir(), p.TempDir()
		p.runWithState(state, true, 0, "get", "-r", p.remote, directory)
		original := p.readStored("a")
		arguments := map[string][]string{
			"put -r": {"put", "-r", directory, p.remote}, "put": {"put", directory + "/a", p.remote + "/a"},
			"get -r": {"get", "-r", p.remote, directory}, "get": {"get", p.remote + "/a", directory},
		}[transfer]
		if arguments[0] == "put" {
			p.writeFile(directory, "a", transfer)
		} else {
			putFile(p.T, p.allocation, "tree/a", []byte(transfer))
		}
		runTransfer(state, arguments)
		p.writeFile(directory, "undo", original)
		require.NoError(p, os.Rename(directory+"/undo", directory+"/a"))
		p.runWithState(state, true, exitConflict, "get", "-r", p.remote, directory)
		require.Equal(p, original, readTree(p.T, directory)["a"], transfer)
	}
}

func checkDownloadWithoutRecordHasBases(p *copyPair) {
	state, directory := p.TempDir(), p.TempDir()
	for _, content := range []string{"a1", "a2", "a3"} {
		putFile(p.T, p.allocation, "tree/a", []byte(content))
		p.runWithState(state, false, 0, "get", "-r", p.remote, directory)
		require.Equal(p, content, readTree(p.T, directory)["a"])
	}
	putFile(p.T, p.allocation, "tree/a", []byte("stored"))
	p.writeFile(directory, "a", "local")
	p.writeFile(directory, "b", "b1")
	p.runWithState(state, true, exitConflict, "put", "-r", directory, p.remote)
	p.requireStored(map[string]string{"a": "stored", "b": "b1", "sub/c": "c0"})

	original, err := os.Stat(directory + "/sub/c")
	require.NoError(p, err)
	p.writeFile(directory, "sub/c", "c1")
	state = p.TempDir()
	p.runWithState(state, false, 0, "put", "-r", directory+"/sub", p.remote+"/sub")
	p.writeFile(directory, "sub/c", "c0")
	p.setTime(directory, "sub/c", original.ModTime())
	p.runWithState(state, false, exitConflict, "get", "-r", p.remote+"/sub", directory+"/sub")
}
