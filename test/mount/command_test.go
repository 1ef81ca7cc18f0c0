//go:build linux

package mount

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestCommandAndTools(t *testing.T) {
	c := startCluster(t)
	runSubtests(t, c, programTests)
	runSubtests(t, c, limitTests)
	runSubtests(t, c, exceptionTests)
	runSubtests(t, c, map[string]func(*testing.T, *fixture){
		"BadArguments": testBadArguments, "Fstab": testFstab, "Metrics": testMetrics, "S3": testS3, "CLI": testCLI,
		"Archivers": testArchivers, "Git": testGit, "FFmpeg": testFFmpeg, "DownloadBesideWriter": testRecursiveDownloadKeepsAnOpenFile,
		"ForeignAttributes": testInterfacesKeepForeignAttributes,
	})
}

func testBadArguments(t *testing.T, f *fixture) {
	directory, name := t.TempDir(), f.GetName()
	for expected, arguments := range map[string][]string{
		"allocation not found":           {"absent", directory},
		"no such file or directory":      {name, directory + "/absent"},
		"is already mounted":             {name, f.first.directory},
		"is not a directory":             {name, f.first.logPath},
		"is not the path of a directory": {name + "/../x", directory},
		"is inside the mount point":      {name, directory, "--cache-dir", directory + "/cache"},
		"--all takes only a directory":   {"--all", name, directory},
	} {
		result := f.Cluster.Run(append([]string{"mount", "--detach", "--cache-dir", t.TempDir()}, arguments...)...)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, expected)
	}
}

func testFstab(t *testing.T, f *fixture) {
	f.PutFile("shots/a/file", []byte("content"))
	directory, cacheDirectory := t.TempDir(), t.TempDir()
	result := f.Cluster.Run(f.GetName()+"/shots", directory, "-o", "ro,_netdev,x-systemd.automount,dev,suid,cache_dir="+cacheDirectory)
	require.Zero(t, result.ExitCode, result.Stderr)
	defer func() {
		require.NoError(t, exec.Command("fusermount3", "-u", "-z", directory).Run())
		waitUntil(t, func() bool {
			return strings.Contains(readMatchingFiles(t, cacheDirectory+"/mount.log")[0], "process stopped")
		})
	}()
	require.Empty(t, result.Stderr)
	require.Equal(t, []string{"content"}, readMatchingFiles(t, directory+"/*/*"))
	require.ErrorIs(t, os.Remove(directory+"/a/file"), syscall.EROFS)
}

func testMetrics(t *testing.T, f *fixture) {
	address := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	m := f.startMount("--metrics-listen", address, f.GetName()+"/new/prefix")
	m.writeFile("file", "ours")
	f.PutFile("new/prefix/file", []byte("theirs"))
	require.ErrorIs(t, syscall.Unlink(m.getPath("file")), syscall.ESTALE)
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "ostraka_mount_conflicts_total 1\n")
	require.Contains(t, string(metrics), "ostraka_mount_save_duration_seconds_count 1\n")
	require.Zero(t, m.stopProcess(syscall.SIGTERM))
	require.NoError(t, os.Remove(m.directory))
}

func (f *fixture) newS3Client() *s3.Client {
	manifest := f.Cluster.GetManifest()
	return s3.New(s3.Options{
		BaseEndpoint: &manifest.S3Endpoints[0], Region: "ostraka", UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: manifest.AccessKey, SecretAccessKey: manifest.SecretKey}, nil
		}),
	})
}

func testS3(t *testing.T, f *fixture) {
	gateway := f.newS3Client()
	content, metadata := makeText("s3", 1<<20), map[string]string{"shot": "sh010"}
	_, err := gateway.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new(f.GetName()), Key: new("cut.edl"), Body: strings.NewReader(content), ContentType: new("text/x-edl"), Metadata: metadata,
		ChecksumAlgorithm: "SHA256",
	})
	require.NoError(t, err)
	f.first.requireFile("cut.edl", content)
	requireObject := func(expected string) {
		object, err := gateway.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(f.GetName()), Key: new("cut.edl"), ChecksumMode: "ENABLED"})
		require.NoError(t, err)
		defer object.Body.Close()
		actual, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.True(t, expected == string(actual))
		require.Equal(t, []string{"text/x-edl", "sh010"}, []string{*object.ContentType, object.Metadata["shot"]})
	}
	require.NoError(t, syscall.Setxattr(f.first.getPath("cut.edl"), "user.a b:\r\n", []byte("\n"), 0))
	f.first.requireScript("truncate -s 2M cut.edl")
	requireObject(content + string(make([]byte, 1<<20)))
	require.NoError(t, saveByRename(f.first.getPath("cut.edl"), "renamed"))
	requireObject("renamed")
}

const (
	createTree = `mkdir -p tree/empty tree/a; seq 200000 >tree/a/large; echo x >'tree/año 1'; ln -s a/large tree/link
		chmod 750 tree/a/large tree/empty; touch -d @1600000000.5 tree/a/large`
	describeTree = `find . -mindepth 1 -type f -printf '%p %m %T@ ' -exec cksum {} ';' -o -printf '%p %y %m %l\n' | sort`
)

func testCLI(t *testing.T, f *fixture) {
	expected, local := f.first.requireScript(createTree+"; cd tree; "+describeTree), filepath.Join(t.TempDir(), "tree")
	f.Cluster.MustRun("get", "-r", f.GetName()+"/tree", local)
	require.Equal(t, expected, f.first.requireScript("cd "+local+"; "+describeTree+" | grep -v '^./.ostraka'"))
	local = t.TempDir()
	expected = f.first.requireScript("cd " + local + "; " + createTree + "; cd tree; " + describeTree)
	f.Cluster.MustRun("put", "-r", local+"/tree", f.GetName()+"/uploaded")
	require.Equal(t, expected, f.second.requireScript("cd uploaded; "+describeTree))
}

func testArchivers(t *testing.T, f *fixture) {
	requirePrograms(t, "rsync", "tar")
	expected := f.first.requireScript(createTree + "; cd tree; " + describeTree)
	f.first.requireScript("rsync -a tree/ synchronized; mkdir extracted; tar -cf a.tar --format posix tree; tar -xpf a.tar -C extracted")
	require.Equal(t, expected, f.second.requireScript("cd synchronized; "+describeTree))
	require.Equal(t, expected, f.second.requireScript("cd extracted/tree; "+describeTree))
}

func testGit(t *testing.T, f *fixture) {
	requirePrograms(t, "git")
	const commit = "; git add .; git -c user.name=test -c user.email=test@example.com commit -qm test"
	f.first.requireScript("git init -q; " + createTree + commit)
	f.second.requireScript("echo more >>tree/a/large" + commit + "; git gc -q")
	require.Equal(t, "2\n", f.first.requireScript("git fsck --strict; git diff --exit-code HEAD; git rev-list --count HEAD"))
}

func testFFmpeg(t *testing.T, f *fixture) {
	requirePrograms(t, "ffmpeg")
	const encode = `ffmpeg -v error -f lavfi -i testsrc=duration=1 -c:v mpeg4 -threads 1 -movflags +faststart cut.mp4 frame%03d.png`
	f.first.requireScript(encode)
	require.Equal(t, f.first.requireScript("cd "+t.TempDir()+"; "+encode+"; cksum *"), f.second.requireScript("cksum *"))
}

// A mount grants no lease, so the command must find the writer among the processes.
func testRecursiveDownloadKeepsAnOpenFile(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir source target; echo stored >source/file; echo draft >target/file")
	file, err := os.OpenFile(f.first.directory+"/target/file", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	result := f.Cluster.Run("get", "-r", "--no-record", "--force", f.GetName()+"/source", f.first.directory+"/target")
	require.Contains(t, result.Stderr, "open for writing")
	writeText(t, file, "save")
	require.NoError(t, file.Close())
	require.Equal(t, "draft\nsave", f.second.requireScript("cat target/file"))
}
