package s3clients

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// TestClients runs each client on one cluster, with a key that may write only its own two buckets.
func TestClients(t *testing.T) {
	toolDirectory, err := filepath.Abs("../../.tools/s3-clients/bin")
	require.NoError(t, err)
	t.Setenv("PATH", toolDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	cluster := clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1})
	gateways := cluster.GetManifest().S3Endpoints
	httpsEndpoint, certificateFile := cluster.StartHTTPSGateway()
	// Clients sign and frame a body differently over HTTPS.
	endpoints := map[string]string{"http": gateways[0], "https": httpsEndpoint, "proxy": startLoadBalancer(t, gateways)}
	for scheme, endpoint := range endpoints {
		for name, test := range map[string]func(*fixture){
			"aws": testAWSCLI, "boto3": testBoto3, "rclone": testRclone, "restic": testRestic, "s5cmd": testS5cmd,
			"pyarrow": testPyarrow, "javascript": testJavaScript, "ffmpeg": testFFmpeg, "boto3-repetition": testBoto3Repetition,
		} {
			t.Run(name+"-"+scheme, func(t *testing.T) {
				t.Parallel()
				f := &fixture{
					T: t, cluster: cluster.ForSubtest(t), endpoint: endpoint, certificateFile: certificateFile,
					bucket: name + "-" + scheme, directory: t.TempDir(), isProxied: scheme == "proxy",
				}
				f.createBuckets(f.cluster.NewClient())
				test(f)
			})
		}
	}
}

type fixture struct {
	*testing.T
	cluster                   *clustertest.Cluster
	endpoint, certificateFile string
	bucket, secondBucket      string
	key                       *client.Key
	// directory is the working and home directory of the clients.
	directory string
	isProxied bool
}

func (f *fixture) createBuckets(admin *client.Client) {
	f.secondBucket = f.bucket + "-second"
	grants := map[string]client.Access{f.bucket: client.AccessWrite, f.secondBucket: client.AccessWrite}
	for name := range grants {
		_, err := admin.CreateAllocation(f.Context(), name)
		require.NoError(f, err)
	}
	var err error
	f.key, err = admin.CreateKey(f.Context(), client.KeyOptions{Grants: grants})
	require.NoError(f, err)
}

// findProgram returns a function that runs the program, requires success and returns the standard output.
// The program sees none of the developer's settings or credentials, so it can reach only the test's endpoint.
func (f *fixture) findProgram(name string, probeArguments []string, variables ...string) func(arguments ...string) string {
	newCommand := func(arguments []string) *exec.Cmd {
		command := exec.CommandContext(f.Context(), name, arguments...)
		command.Dir = f.directory
		command.Env = append([]string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + f.directory, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + f.endpoint,
			"AWS_DEFAULT_REGION=ostraka", "AWS_ACCESS_KEY_ID=" + f.key.ID, "AWS_SECRET_ACCESS_KEY=" + f.key.Secret.Reveal(),
		}, variables...)
		return command
	}
	if output, err := newCommand(probeArguments).CombinedOutput(); err != nil {
		message := fmt.Sprintf("%s %q failed; run scripts/install-s3-clients.sh and scripts/install-browser-tools.sh: %v: %s",
			name, probeArguments, err, output)
		require.Empty(f, os.Getenv("OSTRAKA_REQUIRE_S3_CLIENTS"), message)
		f.Skip(message)
	}
	return func(arguments ...string) string {
		f.Helper()
		result := clustertest.RunCommand(f.T, newCommand(arguments))
		require.Zero(f, result.ExitCode, "%s %q\n%s%s", name, arguments, result.Stdout, result.Stderr)
		return result.Stdout
	}
}

// writeTree creates the directory "source", whose names need escaping in URLs and XML.
func (f *fixture) writeTree(largestSize int) {
	for path, size := range map[string]int{
		"empty": 0, "small.txt": 100, "a b+c/100%25 & <d>.exr": 300 << 10, "déjà/vu/猫=?#;.mov": 2 << 20, "large.bin": largestSize,
	} {
		f.writeFile(filepath.Join("source", path), size)
	}
}

func (f *fixture) writeFile(path string, size int) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(path))).Read(content)
	path = filepath.Join(f.directory, path)
	require.NoError(f, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f, os.WriteFile(path, content, 0o600))
}

func (f *fixture) changeTree() {
	require.NoError(f, os.Remove(filepath.Join(f.directory, "source/empty")))
	f.writeFile("source/small.txt", 200)
}

func (f *fixture) hashTree(name string) map[string][sha256.Size]byte {
	root, digests := filepath.Join(f.directory, name), map[string][sha256.Size]byte{}
	require.NoError(f, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		digests[strings.TrimPrefix(path, root)] = sha256.Sum256(content)
		return err
	}))
	return digests
}

func (f *fixture) requireSourceTree(name string) {
	f.Helper()
	require.Equal(f, f.hashTree("source"), f.hashTree(name))
}
