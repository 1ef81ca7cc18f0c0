package harness

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// Rights is a set of things that a key may do in one allocation.
type Rights int

// ReadPlates and WriteDeliveries hold only through S3, in those directories.
const (
	ReadPlates Rights = 1 << iota
	WriteDeliveries
	ReadAll
	WriteAll
	ReadHistory
	Administer

	reader = ReadPlates | ReadAll
	writer = reader | WriteDeliveries | WriteAll
)

// KeyKind is one way in which a key has, or has lost, its rights.
type KeyKind struct {
	// RoleFlags, unless it is empty, creates the role NAME. KeyFlags creates the key NAME. The allocation is NAME-film.
	RoleFlags, KeyFlags string
	// Change is a later command. If it sets an expiry, CreateKey waits for that.
	Change string
	// PrecedesAllocation means that the key is older than the allocation.
	PrecedesAllocation bool
	Expected           Rights
}

const vendorFlags = "--read=NAME-film/plates/ --write=NAME-film/deliveries/"

// KeyKinds has the rows of the tests of access control.
var KeyKinds = map[string]KeyKind{
	"reader":          {KeyFlags: "--read=NAME-film", Expected: reader},
	"writer":          {KeyFlags: "--write=NAME-film --expires=7d", Expected: writer},
	"vendor":          {KeyFlags: vendorFlags, Expected: ReadPlates | WriteDeliveries},
	"vendor-pattern":  {RoleFlags: "--read=NAME-*/plates/ --write=NAME-*/deliveries/", Expected: ReadPlates | WriteDeliveries},
	"reading-vendor":  {RoleFlags: "--read=NAME-film", KeyFlags: vendorFlags, Expected: reader | WriteDeliveries},
	"pattern":         {RoleFlags: "--write=NAME-*", Expected: writer},
	"earlier-pattern": {RoleFlags: "--write=NAME-*", PrecedesAllocation: true, Expected: writer | ReadHistory},
	"history-pattern": {RoleFlags: "--read=NAME*film --history", KeyFlags: "--write=NAME-film", Expected: writer | ReadHistory},
	"other-pattern":   {RoleFlags: "--write=NAME-*-sequel --history"},
	"admin-role":      {RoleFlags: "--admin", Expected: writer | ReadHistory | Administer},
	"reduced-role":    {RoleFlags: "--write=NAME-*", Change: "role grant NAME --read=NAME-*", Expected: reader},
	"removed-role":    {RoleFlags: "--write=NAME-film", Change: "key grant NAME --remove-role=NAME"},
	"deleted-role":    {RoleFlags: "--admin", KeyFlags: "--read=NAME-film", Change: "role delete NAME", Expected: reader},
	"expired-role":    {RoleFlags: "--write=NAME-*", Change: "role grant NAME --expires=1s"},
	"expired-key":     {KeyFlags: "--admin", Change: "key grant NAME --expires=1s"},
}

// KeyHolder is a key of some KeyKind, with an allocation of its own.
type KeyHolder struct {
	Key        client.Key
	ConfigPath string
	// Allocation uses the admin key. It has the files plates/file and secret/file.
	// Its snapshot "old", which is OldVersion, also has the file "deleted".
	Allocation *client.Allocation
	OldVersion uint64
}

// CreateKey returns once the first gateway enforces the kind's Change.
func (k KeyKind) CreateKey(t *testing.T, c *clustertest.Cluster, name string) *KeyHolder {
	h := &KeyHolder{ConfigPath: filepath.Join(t.TempDir(), "client.toml")}
	split := func(commandLine string) []string {
		return strings.Fields(strings.ReplaceAll(commandLine, "NAME", name))
	}
	if !k.PrecedesAllocation {
		h.fillAllocation(t, c, name+"-film")
	}
	if k.RoleFlags != "" {
		c.MustRun(split("role create NAME " + k.RoleFlags)...)
		k.KeyFlags += " --role=NAME"
	}
	c.MustRunJSON(&h.Key, append(split("key create NAME "+k.KeyFlags), "--output", h.ConfigPath)...)
	if k.PrecedesAllocation {
		h.fillAllocation(t, c, name+"-film")
	}
	if k.Change == "" {
		return h
	}
	s3 := NewS3FrontendWithKey(t, c, name+"-film", 0, h.Key.ID, h.Key.Secret.Reveal())
	require.NoError(t, s3.Put("probe", nil, false))
	// The controllers refuse an expiry that passes before they receive it.
	WaitUntilTrue(t, "the change is made", func() bool {
		result := c.Run(split(k.Change)...)
		require.True(t, result.ExitCode == 0 || strings.Contains(result.Stderr, "is not after"), result.Stderr)
		return result.ExitCode == 0
	})
	WaitUntilTrue(t, "the gateway denies a write", func() bool { return HasS3Status(s3.Put("probe", nil, false), http.StatusForbidden) })
	return h
}

func (h *KeyHolder) fillAllocation(t *testing.T, c *clustertest.Cluster, name string) {
	h.Allocation = CreateAllocation(t, c, name)
	for _, path := range []string{"plates/file", "secret/file", "deleted"} {
		PutFile(t, h.Allocation, path, []byte(path))
	}
	h.OldVersion = h.CreateSnapshot(t, "old")
	_, err := h.Allocation.Delete(t.Context(), "deleted", client.DeleteOptions{})
	require.NoError(t, err)
}

// CreateSnapshot returns the snapshot's version.
func (h *KeyHolder) CreateSnapshot(t *testing.T, name string) uint64 {
	snapshot, err := h.Allocation.CreateSnapshot(t.Context(), name, client.SnapshotOptions{})
	require.NoError(t, err)
	return snapshot.Version
}

// HasS3Status reports whether err is a response of the gateway with this status.
func HasS3Status(err error, status int) bool {
	response, isResponse := errors.AsType[*awshttp.ResponseError](err)
	return isResponse && response.HTTPStatusCode() == status
}
