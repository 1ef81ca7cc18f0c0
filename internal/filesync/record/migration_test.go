package record

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// createLegacyCopy returns a working copy whose record is a fixture. The two releases with records wrote those,
// in `put -r DIRECTORY film/project` of the same tree. Only what a test cannot set is replaced: inodes, change times and labels.
func createLegacyCopy(t *testing.T, format int) Location {
	names := []string{"notes", "sub/scene", "sub/camera", "disk/plate"}
	root, state := createTree(t, names...), t.TempDir()
	for _, name := range names {
		require.NoError(t, errors.Join(os.Chmod(root+"/"+name, 0o644), os.Chtimes(root+"/"+name, time.Time{}, time.Unix(1_700_000_000, 250e6))))
	}
	t.Setenv("XDG_STATE_HOME", state)
	hash := sha256.Sum256([]byte(`"allocation" "/project/" "` + root + `"`))
	database := fmt.Sprintf("%s/ostraka/working-copies/%x.db", state, hash[:16])
	fixture, err := os.ReadFile(fmt.Sprintf("testdata/format-%d.db", format))
	require.NoError(t, errors.Join(
		err, os.Symlink("notes", root+"/link"), os.MkdirAll(path.Dir(database), 0o700), os.WriteFile(database, fixture, 0o600)))
	require.NoError(t, runTransaction(database, true, func(transaction *bbolt.Tx) error {
		name, _ := transaction.Cursor().First()
		values := map[string][]byte{}
		for key, encoded := range scanPrefix(transaction.Bucket(name).Cursor(), "/") {
			values[key] = rebindBase(t, root+key[len("/project"):], encoded, format)
		}
		if format == 2 { // The bucket of the fixture remains, as that of another directory which had this path.
			name = []byte("bases-2 /project/\x00" + localfs.StatDirectory(root).Label)
		}
		bucket, err := transaction.CreateBucketIfNotExists(name)
		require.NoError(t, err)
		return writeValues(bucket, values)
	}))
	return makeLocation(root, "project/")
}

type basePrefix struct{ plan.Base }

func (b *basePrefix) Code(c *codec.Codec) { codeBase(&b.Base, c) }

func rebindBase(t *testing.T, key string, encoded []byte, format int) []byte {
	base := legacyBase{isFirstFormat: format == 1}
	require.NoError(t, codec.Decode(encoded, &base))
	localPath, _ := parseKey(key)
	local, err := localfs.StatFile(localPath)
	require.NoError(t, err)
	if format == 1 {
		base.Local.ModTime.Nanoseconds = base.Local.ModTime.GetTime().UnixNano()
	}
	remainder := encoded[len(codec.Encode(&basePrefix{base.Base})):]
	if base.parents != "" {
		label := binary.BigEndian.AppendUint64(nil, xxh3.HashString(localfs.StatDirectory(path.Dir(localPath)).Label))
		remainder = bytes.Replace(remainder, []byte(base.parents), label, 1)
	}
	base.Local.Inode, base.Local.ChangeTime = local.Inode, local.ChangeTime
	return append(codec.Encode(&basePrefix{base.Base}), remainder...)
}

func runForLegacyFormats(t *testing.T, check func(t *testing.T, location Location, root string)) {
	for format := 1; format <= 2; format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) {
			location := createLegacyCopy(t, format)
			check(t, location, location.Directory)
		})
	}
}

// decideFile returns the action for f while the stored file is unchanged.
func decideFile(f *plan.File, policy plan.Policy) plan.Action {
	f.Stored = &plan.Stored{Version: f.Base.Version, ETag: f.Base.ContentID, Mode: f.Base.StoredMode}
	return policy.DecideFile(f)
}

func TestLegacyRecordMovesIntoTheWorkingCopy(t *testing.T) {
	runForLegacyFormats(t, func(t *testing.T, location Location, root string) {
		require.NoError(t, errors.Join(
			os.WriteFile(root+"/sub/scene", []byte("edit"), 0), os.Chtimes(root+"/sub/scene", time.Time{}, time.Now().Add(time.Second))))
		require.Len(t, readEntries(t, openRecord(t, location, ReadOnly)), 8)
		require.NoDirExists(t, root+"/.ostraka")

		openRecord(t, makeLocation(root+"/sub", "project/sub/"), UseExisting).Close()
		require.NoDirExists(t, root+"/sub/.ostraka")
		files := readEntries(t, openRecord(t, location, ReadOnly))
		require.Len(t, files, 8)
		base := files["sub/scene"].Base
		require.Equal(t, plan.Timestamp{Seconds: 1_700_000_000, Nanoseconds: 250e6}, base.Local.ModTime)
		require.Equal(t, plan.Digest(xxh3.HashString128("sub/scene").Bytes()), base.Local.Digest)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte("sub/scene"))), base.ContentID)
		require.Equal(t, fs.ModeSymlink, files["link"].Type)
		require.Equal(t, plan.Transfer, decideFile(files["sub/scene"], plan.Policy{IsUpload: true}))

		require.NoError(t, os.RemoveAll(root+"/.ostraka"))
		require.Empty(t, readEntries(t, openRecord(t, location, Create)), "the legacy record is imported again")
	})
}

func TestMigratedRecordAuthorizesNoDeletion(t *testing.T) {
	runForLegacyFormats(t, func(t *testing.T, location Location, root string) {
		require.NoError(t, os.RemoveAll(root+"/disk")) // It was a mount point.
		for range 2 {
			files := readEntries(t, openRecord(t, location, Create))
			require.Equal(t, plan.Conflict, decideFile(files["disk/plate"], plan.Policy{IsUpload: true, Delete: true}))
			require.Equal(t, plan.Conflict, plan.Policy{Delete: true}.DecideFile(files["notes"]))

			typeChange := []*plan.File{{Name: "disk", Local: &plan.Local{}}, files["disk/plate"]}
			plan.Policy{IsUpload: true}.PlanTree(typeChange)
			require.False(t, files["disk/plate"].IsDeletion())
		}
	})
}

func TestBackupFromBeforeTheMigrationIsAConflict(t *testing.T) {
	runForLegacyFormats(t, func(t *testing.T, location Location, root string) {
		require.NoError(t, errors.Join(os.WriteFile(root+"/notes", []byte("old"), 0), os.Chtimes(root+"/notes", time.Time{}, time.Unix(1, 0))))
		require.Equal(t, plan.Conflict, decideFile(readEntries(t, openRecord(t, location, Create))["notes"], plan.Policy{IsUpload: true}))
	})
}

func TestLegacyRecordDoesNotServeALaterDirectory(t *testing.T) {
	runForLegacyFormats(t, func(t *testing.T, location Location, root string) {
		later := createTree(t, "notes")
		require.NoError(t, errors.Join(os.RemoveAll(root), os.Rename(later, root)))
		require.Empty(t, readEntries(t, openRecord(t, location, Create)))
	})
}
