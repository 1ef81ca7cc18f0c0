package access

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func checkTopNamesALoopingClient(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation, u *user) {
	harness.PutFile(t, allocation, "file", harness.MakeContent("file", harness.InlineSize))
	s3 := u.newS3Frontend(t, c, "traffic")
	for name, readFile := range map[string]func(){
		"Go": func() { _, _, _ = u.allocation.Get(t.Context(), "file") }, "S3": func() { _, _ = s3.Get("file") },
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		reader.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				readFile()
			}
		})
		for by, expected := range map[string]client.Flow{
			"client": {Allocation: "traffic", KeyID: u.key.ID, Host: "127.0.0.1"}, "key": {KeyID: u.key.ID}, "allocation": {Allocation: "traffic"},
		} {
			harness.WaitUntilTrue(t, "top names the "+by+" that reads through "+name, func() bool {
				var traffic client.Traffic
				c.MustRunJSON(&traffic, "top", "--by", by, "--duration=200ms")
				return len(traffic.Rows) == 1 && traffic.Rows[0].Flow == expected && traffic.Rows[0].ByteRate >= harness.InlineSize
			})
		}
		cancel()
		reader.Wait()
	}
	require.Contains(t, c.Run("top", "--by=file").Stderr, "expected allocation, key or client")

	hostName, err := os.Hostname()
	require.NoError(t, err)
	var list client.Connections
	// A client whose poll has timed out is disconnected until its next one, and its host name is recorded after its connection.
	harness.WaitUntilTrue(t, "the list has the client once", func() bool {
		list = client.Connections{}
		c.MustRunJSON(&list, "clients", "list")
		list.Clients = slices.DeleteFunc(list.Clients, func(info client.Connection) bool { return info.KeyID != u.key.ID })
		return len(list.Clients) == 1 && list.Clients[0].HostName != ""
	})
	require.Equal(t, []string{"alice", hostName}, []string{list.Clients[0].KeyName, list.Clients[0].HostName})
}
