//go:build linux

package farms

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var jobTests = subtests{
	"JobIsIsolated": testJobIsIsolated, "JobPublishesWhatItSees": testJobPublishesWhatItSees, "RandomJobs": testRandomJobs,
	"JobKeepsAttributes": testJobKeepsAttributes, "JobRunsPrograms": testJobRunsPrograms, "JobWithoutRoot": testJobWithoutRoot,
	"JobBelowPrefix": testJobBelowPrefix, "Guide": testGuide,
}

// describeTree omits the times of directories, which a job does not publish.
const describeTree = `find . -mindepth 1 -type d -printf '%p %m\n' -o -type l -printf '%p -> %l\n' -o -type f -printf '%p %m %s %T@\n' |
	sort; find . -type f -exec md5sum {} + | sort`

// requirePublishedTree runs script as a job, and compares what it sees at its end with the next job's view.
func (f *fixture) requirePublishedTree(script string) {
	f.T.Helper()
	outcome := f.runJob(0, script+"\n"+describeTree)
	require.Equal(f.T, outcome.stdout, f.runJob(0, describeTree).stdout, script)
}

func testJobIsIsolated(t *testing.T, f *fixture) {
	pinnedVersion := f.putFiles(map[string]string{"input": "pinned", "old": "", "opened": "same"})
	j := f.startJob(`mkdir out; echo 1 > out/1; rm old; : <> opened; ` + pauseStep + `; test ! -e added; cp input out/2`)
	require.NoDirExists(t, filepath.Join(j.command.Dir, "out"))
	require.Equal(t, map[string]uint64{"input": pinnedVersion, "old": pinnedVersion, "opened": pinnedVersion}, f.listFiles())
	other := f.putFiles(map[string]string{"input": "changed", "added": ""})

	outcome := j.finishJob(0)
	published := outcome.Version
	require.Equal(t,
		map[string]uint64{"input": other, "added": other, "opened": pinnedVersion, "out/": published, "out/1": published, "out/2": published},
		f.listFiles())
	f.RequireFile("out/2", []byte("pinned"))
	require.Equal(t, [...]int{3, 1, 8}, [...]int{outcome.WrittenCount, outcome.RemovedCount, int(outcome.UploadedBytes)})
	require.Empty(t, f.listWorkspaces())
	require.Zero(t, f.runJob(0, "cat input; : <> opened; touch temporary; rm temporary").Version)
	f.runJob(conflictCode, "cp -p input copy; mv copy input", fmt.Sprint("--at-version=", pinnedVersion))
	require.Equal(t, "pinned", f.runJob(0, "cat input", fmt.Sprint("--at-version=", pinnedVersion)).stdout)
}

func testJobPublishesWhatItSees(t *testing.T, f *fixture) {
	contents := map[string]string{"large": makeText("large", 2<<20), "link.rclonelink": "a/1", "emptied/file": "", "file": "file"}
	for _, directory := range strings.Fields("a b c d e f g") {
		for _, name := range []string{"1", "2", "sub/3"} {
			contents[directory+"/"+name] = directory + name
		}
	}
	f.putFiles(contents)
	moved, err := f.Stat(t.Context(), "c/sub/3")
	require.NoError(t, err)
	f.requirePublishedTree(`rm -r a; mkdir a; echo new > a/2; rm -r b; echo directory > b; rm file; mkdir -p file/empty
		mv c renamed; rm renamed/1; echo more >> renamed/2; mv d swap; mv e d; mv swap e; mv f/sub g/sub/deeper; mv g f/g
		rm link; ln -s absent link; rm f/1; ln -s 2 f/1; ln large hard; echo end >> hard; rm emptied/file; mkfifo fifo
		printf x > "$(printf 'line\nbreak\377')"; chmod 600 f/2; chmod 700 f; touch -d 2001-01-01 d/1`)
	if renamed := f.RequireFile("renamed/sub/3", []byte("csub/3")); os.Geteuid() == 0 {
		require.Equal(t, moved.FileID, renamed.FileID)
	}
	require.Contains(t, f.runJob(1, "touch name.rclonelink").stderr, "marks a symbolic link")
}

func testRandomJobs(t *testing.T, f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPath := func() string {
		return strings.Join([]string{drawName(random), drawName(random), drawName(random)}[:1+random.IntN(3)], "/")
	}
	steps := []string{
		"mkdir -p $a/$b", "mkdir -p $a; echo $n > $a/x", "echo $n >> $a", "rm -r $a", "mv -T $a $b", "mv -T $a $b",
		"mv -T $a t; mv -T $b $a; mv -T t $b",
		"ln -s $n $a.link", "ln $a $b", "chmod 7$((n % 8))0 $a", "rm $a/x", "touch -c -d @$n $a",
	}
	jobCount := 6
	_, _ = fmt.Sscan(os.Getenv("OSTRAKA_RANDOM_JOBS"), &jobCount)
	f.putFiles(map[string]string{"a/a/x": "1", "a/b/x": "2", "b/a/a/x": "3", "c/c": "4"})
	previous := f.runJob(0, describeTree).stdout
	for range jobCount {
		script := describeTree + "\necho; set +e; exec 2>/dev/null\n"
		for range 25 {
			script += fmt.Sprintf("a=%s b=%s n=%d; %s\n", drawPath(), drawPath(), random.IntN(1000), steps[random.IntN(len(steps))])
		}
		before, after, _ := strings.Cut("\n"+f.runJob(0, script+describeTree).stdout, "\n\n")
		require.Equal(t, strings.TrimSpace(previous), strings.TrimSpace(before))
		previous = after
	}
	require.Equal(t, previous, f.runJob(0, describeTree).stdout)
}

func drawName(random *rand.Rand) string { return string(rune('a' + random.IntN(3))) }

func testJobKeepsAttributes(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	stored := map[string]string{"x-amz-meta-artist": "kept", "xattr-user.old": "MQ=="}
	for _, path := range []string{"edited", "chmod", "directory/"} {
		_, err := f.PutBytes(t.Context(), path, nil, client.PutOptions{Attributes: stored})
		require.NoError(t, err)
	}
	before := f.RequireFile("chmod", nil)
	f.runJob(0, `echo 1 > edited; chmod 600 chmod; touch -d @1000.5 directory; mkdir -m 710 new; touch -d @2000 new
		python3 -I -S -c 'import os; os.removexattr("chmod", "user.old"); os.setxattr("edited", "user.new", b"2")'`)
	edited, changed := f.RequireFile("edited", []byte("1\n")), f.RequireFile("chmod", nil)
	require.Subset(t, edited.Attributes, map[string]string{"x-amz-meta-artist": "kept", "xattr-user.old": "MQ==", "xattr-user.new": "Mg=="})
	require.Equal(t, "b026324c6904b2a9cb4b88d6d61c81d1", edited.ETag)
	require.Equal(t, before.ContentVersion, changed.ContentVersion)
	require.Subset(t, changed.Attributes, map[string]string{"x-amz-meta-artist": "kept", "x-amz-meta-mode": "0100600"})
	require.NotContains(t, changed.Attributes, "xattr-user.old")
	require.Equal(t, "755 1000.500000000\n710 2000.000000000\n", f.runJob(0, "stat -c '%a %.9Y' directory new").stdout)
}

func testJobRunsPrograms(t *testing.T, f *fixture) {
	requirePrograms(t, "ffmpeg", "python3", "tar", "git")
	f.putFiles(map[string]string{"tools/frames.py": "import os\nos.makedirs('frames')\nfor n in range(3):\n" +
		"  open(f'frames/{n}.pgm', 'wb').write(b'P5 16 16 255 ' + bytes([n]) * 256)\n"})
	const git = "git -c user.name=a -c user.email=a@example.com "
	f.requirePublishedTree(`PYTHONPATH=tools python3 -S -c 'import frames'
		ffmpeg -nostdin -v error -threads 1 -i frames/%d.pgm -c:v ffv1 take.mkv
		tar cf frames.tar frames; mkdir copy; tar xf frames.tar -C copy; cd copy; git init -q; git add .; ` + git + `commit -qm frames; cd ..`)
	f.requirePublishedTree(`ffmpeg -nostdin -v error -threads 1 -i take.mkv -f rawvideo take.raw; test "$(stat -c %s take.raw)" = 768
		git clone -q copy clone; tar xf frames.tar -C clone`)
	require.Empty(t, f.runJob(0, "cd clone; git fsck --no-progress; git status --short").stdout)
}

// testJobWithoutRoot gives the other user a FUSE device of the usual mode, in a mount namespace of its own.
func testJobWithoutRoot(t *testing.T, f *fixture) {
	if os.Getenv(namespaceVariable) == "" {
		t.Skip("each test runs without root")
	}
	requirePrograms(t, "setpriv", "unshare")
	asOtherUser := fmt.Sprintf("setpriv --reuid %d --regid %[1]d --clear-groups", otherUserID)
	skipUnless(t, exec.Command("sh", "-c", asOtherUser+" unshare --user --map-root-user --mount true").Run())
	f.putFiles(map[string]string{"kept/file": "kept", "moved/file": "moved", "replaced/file": "replaced"})
	directory, err := os.MkdirTemp("", "farms-user-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	require.NoError(t, os.Chown(directory, otherUserID, otherUserID))
	_, writeKey := f.createKey("--write")
	const script = `grep -q '^CapEff:.0*$' /proc/self/status; echo more >> kept/file; mv moved renamed; rm -r replaced; mkdir replaced
		mkdir private; echo secret > private/file; ln private/file private/link; chmod 0 private/file private`
	command := exec.Command("unshare", "--mount", "sh", "-ec", fmt.Sprintf(`mkdir -m 755 device mount; mount -t tmpfs tmpfs device
		mknod -m 666 device/fuse c 10 229; mount --bind device/fuse /dev/fuse; cp "$0" device/ostraka; install -m 644 "$1" device/config
		cd mount; exec %s ../device/ostraka run --config ../device/config --cache-dir ../cache %s . -- sh -ec "$2"`, asOtherUser, f.GetName()),
		clustertest.GetBinary(t), strings.TrimPrefix(writeKey, "--config="), script)
	command.Dir = directory
	startCommand(t, command).finishJob(0)

	require.Equal(t, "kept 755\nkept/file 644\nprivate 0\nprivate/file 0\nprivate/link 0\nrenamed 755\nrenamed/file 644\nreplaced 755\n",
		f.runJob(0, "find * -printf '%p %m\n' | sort").stdout)
	f.RequireFile("private/link", []byte("secret\n"))
	f.RequireFile("kept/file", []byte("keptmore\n"))
	workspaces, err := os.ReadDir(filepath.Join(directory, "cache", "jobs"))
	require.NoError(t, err)
	require.Empty(t, workspaces)
}

func testJobBelowPrefix(t *testing.T, f *fixture) {
	f.putFiles(map[string]string{"shots/010/plates/1": "plate", "other": ""})
	command := f.newJobCommand("/shots/010", "ls; mkdir out; mv plates out/; flock out/plates/1 true; echo inherited >&3")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	command.ExtraFiles = []*os.File{writer}
	require.Equal(t, "plates\n", startCommand(t, command).finishJob(0).stdout)
	require.NoError(t, writer.Close())
	size, err := unix.IoctlGetInt(int(reader.Fd()), syscall.TIOCINQ)
	require.NoError(t, err)
	require.Equal(t, len("inherited\n"), size)
	f.RequireFile("shots/010/out/plates/1", []byte("plate"))
	require.Len(t, f.listFiles(), 4)
}

// testGuide runs the commands of the guide, and requires the output that it shows, apart from numbers and paths.
func testGuide(t *testing.T, f *fixture) {
	requirePrograms(t, "ffmpeg", "bash")
	skipUnless(t, checkNamespaces())
	guide, err := os.ReadFile("../../docs/guide-jobs.md")
	require.NoError(t, err)
	var script, expected string
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
		for line := range strings.Lines(block[1]) {
			if command, isCommand := strings.CutPrefix(line, "$ "); isCommand {
				script += command
			} else {
				expected += line
			}
		}
	}
	command := f.Cluster.NewCommand()
	binaryDirectory, home := filepath.Dir(command.Path), t.TempDir()
	shell := exec.Command("bash", "-c", script)
	shell.Dir, shell.Env = t.TempDir(), command.Env
	shell.Env = append(shell.Env, "HOME="+home, "XDG_CACHE_HOME=", "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	variable := regexp.MustCompile(`/\S*/unpublished/\S+|version \d+|[\d.]+ KiB`)
	require.Equal(t, variable.ReplaceAllString(expected, "X"), variable.ReplaceAllString(string(output), "X"))
}
