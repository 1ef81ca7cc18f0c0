//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func saveInPlace(path, content string) error { return os.WriteFile(path, []byte(content), 0o644) }

func saveByRename(path, content string) error {
	temporary, err := os.CreateTemp(strings.TrimSuffix(path, "cut.edl"), "temporary")
	if err != nil {
		return err
	}
	_, err = temporary.WriteString(content)
	return cmp.Or(err, temporary.Close(), os.Rename(temporary.Name(), path))
}

// saveMethods are the ways in which applications save. Those with several steps go on after an error, as some editors do.
var saveMethods = map[string]func(path, content string) error{
	"InPlace": saveInPlace, "RenameOver": saveByRename,
	"RenameAway":  func(path, content string) error { return cmp.Or(os.Rename(path, path+"~"), saveInPlace(path, content)) },
	"DeleteFirst": func(path, content string) error { return cmp.Or(syscall.Unlink(path), saveInPlace(path, content)) },
	"OpenForUpdate": func(path, content string) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		truncateErr := file.Truncate(0)
		_, err = file.WriteString(content)
		return cmp.Or(truncateErr, err, file.Close())
	},
}

func TestConflicts(t *testing.T) {
	tests := map[string]func(*testing.T, *fixture){
		"OverlappingRangeWrites": testOverlappingRangeWrites, "ProcessWithoutRead": testProcessWithoutRead,
		"LastWriterWins": testLastWriterWins, "RacingSaves": testRacingSaves,
	}
	for name, save := range saveMethods {
		tests[name] = func(t *testing.T, f *fixture) {
			f.PutFile("cut.edl", []byte("original"))
			f.first.requireFile("cut.edl", "original")
			f.second.requireFile("cut.edl", "original")
			require.NoError(t, save(f.second.getPath("cut.edl"), "draft"))
			require.NoError(t, save(f.second.getPath("cut.edl"), "theirs"))
			require.Equal(t, "theirs", f.first.requireScript("cat cut.edl"), "another process's read permits nothing")

			require.ErrorIs(t, save(f.first.getPath("cut.edl"), "ours"), syscall.ESTALE)
			f.RequireFile("cut.edl", []byte("theirs"))
			require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
			require.Regexp(t, `conflict_copy=cut\.conflict-\w+-\d{8}T\d{6}Z\.edl`, f.first.readLog())

			f.first.requireFile("cut.edl", "theirs")
			require.NoError(t, save(f.first.getPath("cut.edl"), "merged"))
			f.second.requireFile("cut.edl", "merged")
		}
	}
	maps.Copy(tests, baseTests)
	maps.Copy(tests, indirectSaveTests)
	maps.Copy(tests, failureTests)
	runSubtests(t, startCluster(t), tests)
}

func testOverlappingRangeWrites(t *testing.T, f *fixture) {
	content := makeText("original", 1<<20)
	f.PutFile("file", []byte(content))
	ours, theirs := f.first.openFile("file", os.O_RDWR), f.second.openFile("file", os.O_RDWR)
	writeTextAt(t, ours, "ours", 0)
	writeTextAt(t, theirs, "theirs", 100)
	require.NoError(t, theirs.Close())
	require.ErrorIs(t, ours.Sync(), syscall.ESTALE)
	writeTextAt(t, ours, "more", 4)
	require.ErrorIs(t, ours.Sync(), syscall.ESTALE)
	require.ErrorIs(t, ours.Close(), syscall.ESTALE)
	f.first.requireFile("file", content[:100]+"theirs"+content[106:])
	copies := f.second.readConflictCopies()
	require.True(t, len(copies) == 1 && copies[0] == "oursmore"+content[8:])
}

func testProcessWithoutRead(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("original"))
	f.first.requireScript("cat file")
	f.PutFile("file", []byte("theirs"))
	const script = "cat file; printf ours >temporary; mv temporary file"
	_, err := f.first.runScript(script)
	require.Error(t, err)
	f.RequireFile("file", []byte("theirs"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
	f.first.requireScript(script)
	f.RequireFile("file", []byte("ours"))
}

func testLastWriterWins(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", "last-writer-wins")
	f.first.writeFile("cut.edl", "original")
	for name, save := range saveMethods {
		f.PutFile("cut.edl", []byte("theirs"))
		require.NoError(t, save(f.first.getPath("cut.edl"), name))
		f.second.requireFile("cut.edl", name)
	}
	require.Empty(t, f.second.readConflictCopies())
}

// testRacingSaves adds words to a file by reading and saving it. Each word must end in the file or in a conflict copy, as its save said.
func testRacingSaves(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("start"))
	var editors errgroup.Group
	var saved, refused [2][]string
	for editorIndex, m := range []*mount{f.first, f.second} {
		editors.Go(func() error {
			for index := range 40 {
				content, err := os.ReadFile(m.getPath("cut.edl"))
				word, save := fmt.Sprintf("%d-%d", editorIndex, index), []func(string, string) error{saveInPlace, saveByRename}[index%2]
				switch err = cmp.Or(err, save(m.getPath("cut.edl"), string(content)+" "+word)); {
				case err == nil:
					saved[editorIndex] = append(saved[editorIndex], word)
				case errors.Is(err, syscall.ESTALE):
					refused[editorIndex] = append(refused[editorIndex], word)
				default:
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, editors.Wait())
	require.ElementsMatch(t, append(saved[0], saved[1]...), strings.Fields(f.first.readFile("cut.edl"))[1:])
	var copied []string
	for _, content := range f.first.readConflictCopies() {
		copied = append(copied, content[strings.LastIndex(content, " ")+1:])
	}
	require.ElementsMatch(t, append(refused[0], refused[1]...), copied)
}
