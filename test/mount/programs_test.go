//go:build linux

package mount

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// programTests each save from two mounts in turn, and then let a save on the second fall into one on the first.
var programTests = map[string]func(*testing.T, *fixture){
	"GitInTurn": testGitInTurn, "SQLitePool": testSQLitePool, "Sed": testSed, "Vim": testVim, "Blender": testBlenderOverlap,
}

// runInTurn lists the directory before each turn, so that the kernel has its names cached. It returns the words that it gave to script.
func (f *fixture) runInTurn(script string) (words string) {
	for index, m := range []*mount{f.first, f.second, f.first, f.second} {
		f.first.requireScript("ls -l")
		f.second.requireScript("ls -l")
		m.requireScript(fmt.Sprintf("word=turn%d; %s", index, script))
		words += fmt.Sprintf("turn%d\n", index)
	}
	require.Empty(f.T, f.first.requireScript("find . -name '*.conflict-*'"))
	return words
}

func testGitInTurn(t *testing.T, f *fixture) {
	requirePrograms(t, "git")
	const listCommits = "git fsck --strict --no-dangling; git log --reverse --format=%s"
	f.first.requireScript("git init -q; git config user.name test; git config user.email test@example.com")
	words := f.runInTurn("echo $word >>file; git add file; git commit -qm $word")
	require.Equal(t, words+words, f.first.requireScript(listCommits+"; git show HEAD:file"))

	output, err := f.first.runScript("GIT_EDITOR='git -C " + f.second.directory + " commit -qm theirs --allow-empty; echo ours >' " +
		"git commit --allow-empty")
	require.Error(t, err, output)
	require.Equal(t, words+"theirs\n", f.first.requireScript(listCommits))
}

// testSQLitePool opens one connection before another mount's commit, and one after it.
func testSQLitePool(t *testing.T, f *fixture) {
	requirePrograms(t, "sqlite3")
	insertTheirs := ".shell sqlite3 " + f.second.getPath("db") + ` "INSERT INTO t VALUES ('theirs')"`
	script := strings.Join([]string{
		"CREATE TABLE t(a); CREATE TABLE u(a); INSERT INTO t VALUES ('first');", insertTheirs,
		".connection 1", ".open db", "BEGIN; SELECT COUNT(*) FROM t;",
		".connection 0", "BEGIN; SELECT COUNT(*) FROM t; INSERT INTO t VALUES ('ours');", insertTheirs + " 2>&1 | grep -o 'database is locked'",
		".connection 1", "COMMIT;",
		".connection 0", "COMMIT;", insertTheirs,
		".connection 1", "INSERT INTO t VALUES ('last');",
	}, "\n")
	require.ElementsMatch(t, []string{"2", "2", "database is locked", ""},
		strings.Split(f.first.requireScript("sqlite3 -bail db <<'END'\n"+script+"\nEND"), "\n"))
	require.Equal(t, "first\ntheirs\nours\ntheirs\nlast\nok\n", f.second.requireScript("sqlite3 db 'SELECT a FROM t; PRAGMA integrity_check'"))
}

func testSed(t *testing.T, f *fixture) {
	f.first.requireScript("echo start >file")
	words := f.runInTurn(`echo draft >>file; sed -i "s/draft/$word/" file`)
	f.RequireFile("file", []byte("start\n"+words))

	output, err := f.first.runScript("sed -i -e '1e echo theirs >>" + f.second.getPath("file") + "' -e s/start/ours/ file")
	require.Error(t, err, output)
	f.RequireFile("file", []byte("start\n"+words+"theirs\n"))
	require.Len(t, f.second.readConflictCopies(), 1)
	require.True(t, strings.HasPrefix(f.second.readConflictCopies()[0], "ours\n"+words))
}

func testVim(t *testing.T, f *fixture) {
	requirePrograms(t, "vim")
	const vim = "vim -N -u NONE -i NONE -es "
	f.first.requireScript("mkdir yes no auto; for mode in *; do echo start >$mode/file; done")
	// An empty backupskip makes Vim back up a temporary file too.
	// Vim calls stat before its open, and asks at its save if that time was outdated.
	words := f.runInTurn("for mode in *; do ls -l $mode; " + vim +
		`"+set backupskip= backupcopy=$mode" "+\$put ='$word'" +wq $mode/file; done`)
	for _, mode := range []string{"yes", "no", "auto"} {
		require.Equal(t, "start\n"+words, f.second.requireScript("cat "+mode+"/file"), "backupcopy=%s", mode)
		// The other save keeps the time of the file, so that Vim's own check finds nothing.
		const setTime = "touch -d @1600000000 "
		theirPath := f.second.getPath(mode + "/file")
		output, err := f.first.runScript(fmt.Sprintf(`%s%s/file; %s"+set backupskip= backupcopy=%[2]s" "+\$put ='ours'" `+
			`"+!echo theirs >%[4]s; %[1]s%[4]s" +w +q! %[2]s/file`, setTime, mode, vim, theirPath))
		require.Error(t, err, "backupcopy=%s: %s", mode, output)
		f.RequireFile(mode+"/file", []byte("theirs\n"))
	}
}

// testBlenderOverlap makes the calls of Blender with one backup. testBackupRotation has its saves in turn.
func testBlenderOverlap(t *testing.T, f *fixture) {
	f.PutFile("scene", []byte("original"))
	f.first.requireFile("scene", "original")
	f.second.requireScript("cat scene; printf theirs >scene@; mv scene scene1; mv scene@ scene")
	path := f.first.getPath("scene")
	f.first.writeFile("scene@", "ours")
	require.NoError(t, os.Remove(path+"1"))
	require.ErrorIs(t, os.Rename(path, path+"1"), syscall.ESTALE)
	require.ErrorIs(t, os.Rename(path+"@", path), syscall.ESTALE)
	f.RequireFile("scene", []byte("theirs"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}
