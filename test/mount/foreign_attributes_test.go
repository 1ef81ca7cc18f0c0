//go:build linux

package mount

import (
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// Each interface changes a time, a mode or metadata, and must keep the attributes that only the others show.
func testInterfacesKeepForeignAttributes(t *testing.T, f *fixture) {
	expected := map[string]string{"pipeline": "comp", "content-type": "text/x-edl", "x-amz-meta-shot": "sh010"}
	// The CLI uploads a small file again, and copies a large one onto itself.
	sizes := map[string]int{"small": 10, "large": 1 << 20}
	for name, size := range sizes {
		_, err := f.PutBytes(t.Context(), name, []byte(makeText(name, size)), client.PutOptions{Attributes: expected})
		require.NoError(t, err)
		require.NoError(t, syscall.Setxattr(f.first.getPath(name), "user.status", []byte("ok"), 0))
	}
	expected["xattr-user.status"] = "b2s="
	changeFiles := func(description string, changeFile func(name string) error) {
		for name := range sizes {
			before, err := f.Stat(t.Context(), name)
			require.NoError(t, err)
			require.NoError(t, changeFile(name), description)
			after, err := f.Stat(t.Context(), name)
			require.NoError(t, err)
			require.Greater(t, after.Version, before.Version, "%s of %s", description, name)
			require.Subset(t, after.Attributes, expected, "%s of %s", description, name)
		}
	}

	modTime := time.Unix(1_700_000_000, 0)
	changeFiles("chmod on a mount", func(name string) error { return os.Chmod(f.first.getPath(name), 0o640) })
	changeFiles("touch on a mount", func(name string) error { return os.Chtimes(f.first.getPath(name), modTime, modTime) })

	local := t.TempDir()
	f.Cluster.MustRun("get", "-r", f.GetName(), local)
	for description, changeLocalFile := range map[string]func(path string) error{
		"chmod in a working copy": func(path string) error { return os.Chmod(path, 0o600) },
		"touch in a working copy": func(path string) error { return os.Chtimes(path, modTime, modTime.Add(time.Hour)) },
	} {
		changeFiles(description, func(name string) error {
			err := changeLocalFile(filepath.Join(local, name))
			f.Cluster.MustRun("put", "-r", local, f.GetName())
			return err
		})
	}

	gateway := f.newS3Client()
	changeFiles("S3 metadata copy", func(name string) error {
		_, err := gateway.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: new(f.GetName()), Key: &name, CopySource: new(f.GetName() + "/" + name), MetadataDirective: "REPLACE",
			ContentType: new("text/x-edl"), Metadata: map[string]string{"shot": "sh010", "mtime": "2"},
		})
		return err
	})

	// The Go client shows every attribute, so its caller can repeat them all.
	changeFiles("Go metadata copy", func(name string) error {
		info, err := f.Stat(t.Context(), name)
		require.NoError(t, err)
		attributes := maps.Clone(info.Attributes)
		attributes["x-amz-meta-mtime"] = "3"
		_, err = f.Copy(t.Context(), name, name, client.CopyOptions{ReplaceAttributes: true, Attributes: attributes})
		return err
	})
}
