package s3clients

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

func testAWSCLI(f *fixture) {
	run := f.findProgram("aws", []string{"--version"}, "AWS_CA_BUNDLE="+f.certificateFile)
	first, second := "s3://"+f.bucket, "s3://"+f.secondBucket
	f.writeTree(17 << 20) // Multipart uploads and copies start at 8 MiB.
	run("s3", "sync", "source", first+"/a")
	f.changeTree()
	run("s3", "sync", "--delete", "source", first+"/a")
	run("s3", "mv", "--recursive", first+"/a", first+"/b")
	run("s3", "sync", first+"/b", second)
	run("s3", "sync", second, "target")
	f.requireSourceTree("target")
	run("s3", "rm", "--recursive", first)
	require.Empty(f, run("s3", "ls", first))
}

func testBoto3(f *fixture) {
	script, err := filepath.Abs("check_boto3.py")
	require.NoError(f, err)
	run := f.findProgram("python3", []string{"-c", "import boto3, awscrt"}, "AWS_CA_BUNDLE="+f.certificateFile,
		"SSL_CERT_FILE="+f.certificateFile)
	run(script, f.bucket, f.secondBucket)
}

func testPyarrow(f *fixture) {
	script, err := filepath.Abs("check_pyarrow.py")
	require.NoError(f, err)
	run := f.findProgram("python3", []string{"-c", "from pyarrow.fs import S3FileSystem"}, "SSL_CERT_FILE="+f.certificateFile)
	run(script, f.bucket, f.secondBucket)
}

func testJavaScript(f *fixture) {
	script, err := filepath.Abs("check_javascript.js")
	require.NoError(f, err)
	probe := []string{"--eval", `require("node:module").createRequire(process.argv[1]).resolve("@aws-sdk/s3-request-presigner")`, script}
	run := f.findProgram("node", probe, "AWS_REGION=ostraka", "NODE_EXTRA_CA_CERTS="+f.certificateFile)
	run(script, f.bucket, f.secondBucket)
}

func testRclone(f *fixture) {
	run := f.findProgram("rclone", []string{"version"}, "RCLONE_CA_CERT="+f.certificateFile, "RCLONE_RETRIES=1",
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENDPOINT="+f.endpoint,
		"RCLONE_CONFIG_STORE_ACCESS_KEY_ID="+f.key.ID, "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY="+f.key.Secret.Reveal())
	first, second := "store:"+f.bucket, "store:"+f.secondBucket
	f.writeTree(11 << 20)
	// The default cutoff is 200 MiB, which would make the test slow.
	run("copy", "--s3-upload-cutoff=10M", "source", first+"/multipart")
	run("check", "source", first+"/multipart")
	run("sync", "source", first+"/a")
	f.changeTree()
	// rclone stores a new modification time with a copy of the object onto itself.
	modificationTime := time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
	require.NoError(f, os.Chtimes(filepath.Join(f.directory, "source/large.bin"), modificationTime, modificationTime))
	run("sync", "source", first+"/a")
	run("move", first+"/a", first+"/b")
	run("sync", first+"/b", second)
	run("check", "source", second)
	run("sync", second, "target")
	f.requireSourceTree("target")
	info, err := os.Stat(filepath.Join(f.directory, "target/large.bin"))
	require.NoError(f, err)
	require.Equal(f, modificationTime, info.ModTime().UTC())
	run("purge", first+"/multipart")
	require.Equal(f, "b/\n", run("lsf", first))
	checkRcloneSharesTheTreeFormat(f, run)
}

// checkRcloneSharesTheTreeFormat moves a tree from put -r to rclone, and from rclone to get -r.
func checkRcloneSharesTheTreeFormat(f *fixture, run func(arguments ...string) string) {
	source, modificationTime := filepath.Join(f.directory, "tree"), time.Date(2021, 2, 3, 4, 5, 6, 789, time.UTC)
	f.writeFile("tree/script", 10)
	require.NoError(f, errors.Join(
		os.Chmod(filepath.Join(source, "script"), 0o750), os.Chtimes(filepath.Join(source, "script"), modificationTime, modificationTime),
		os.Symlink("script", filepath.Join(source, "link")), os.Mkdir(filepath.Join(source, "empty"), 0o755)))

	f.cluster.MustRun("put", "-r", source, f.bucket+"/native")
	// With --metadata, rclone tries to set an extended attribute on a link, which Linux refuses.
	run("copy", "--metadata", "--include=script", "store:"+f.bucket+"/native", "read-by-rclone")
	run("copy", "--links", "--create-empty-src-dirs", "store:"+f.bucket+"/native", "read-by-rclone")
	require.DirExists(f, filepath.Join(f.directory, "read-by-rclone/empty"))
	run("copy", "--links", "--metadata", "tree", "store:"+f.bucket+"/rclone")
	f.cluster.MustRun("get", "-r", f.bucket+"/rclone", filepath.Join(f.directory, "read-natively"))
	for _, name := range []string{"read-by-rclone", "read-natively"} {
		info, err := os.Stat(filepath.Join(f.directory, name, "script"))
		require.NoError(f, err)
		require.Equal(f, os.FileMode(0o750), info.Mode(), name)
		require.Equal(f, modificationTime, info.ModTime().UTC(), name)
		target, err := os.Readlink(filepath.Join(f.directory, name, "link"))
		require.NoError(f, err)
		require.Equal(f, "script", target, name)
	}
}

func testRestic(f *fixture) {
	run := f.findProgram("restic", []string{"version"}, "RESTIC_CACERT="+f.certificateFile,
		"RESTIC_PASSWORD=test", "RESTIC_REPOSITORY=s3:"+f.endpoint+"/"+f.bucket)
	f.writeTree(20 << 20)
	run("init")
	run("backup", "source")
	f.changeTree()
	run("backup", "source")
	run("forget", "--keep-last=1", "--prune")
	run("check", "--read-data")
	run("restore", "latest", "--target=target")
	f.requireSourceTree("target/source")
}

func testS5cmd(f *fixture) {
	run := f.findProgram("s5cmd", []string{"version"}, "AWS_CA_BUNDLE="+f.certificateFile, "S3_ENDPOINT_URL="+f.endpoint)
	first, second := "s3://"+f.bucket, "s3://"+f.secondBucket
	f.writeTree(51 << 20) // The part size is 50 MiB.
	run("cp", "source/", first+"/a/")
	f.changeTree()
	run("sync", "--delete", "source/", first+"/a/")
	run("mv", first+"/a/*", first+"/b/")
	run("cp", first+"/b/*", second+"/")
	run("cp", second+"/*", "target/")
	f.requireSourceTree("target")
	run("rm", first+"/b/*.*")
	run("cp", "source/small.txt", first+"/")
	require.Equal(f, 1, strings.Count(run("ls", first+"/*"), "\n"))
}
