package s3clients

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// A proxy drops the response to the first attempt, and another client saves before the repetition.
func testBoto3Repetition(f *fixture) {
	run := f.findProgram("python3", []string{"-c", "import boto3"})
	target, err := url.Parse(f.endpoint)
	require.NoError(f, err)
	certificate, err := os.ReadFile(f.certificateFile)
	require.NoError(f, err)
	roots, proxy := x509.NewCertPool(), httputil.NewSingleHostReverseProxy(target)
	require.True(f, roots.AppendCertsFromPEM(certificate))
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	allocation := f.cluster.NewClient().Allocation(f.bucket)
	var attemptCount atomic.Int32
	proxy.ModifyResponse = func(*http.Response) error {
		if attemptCount.Add(1) > 1 {
			return nil
		}
		_, err := allocation.PutBytes(f.Context(), "scene", []byte("edit"), client.PutOptions{})
		assert.NoError(f, err)
		panic(http.ErrAbortHandler)
	}
	relay := httptest.NewServer(proxy)
	defer relay.Close()

	run("-c", `import boto3, sys; boto3.client("s3", endpoint_url=sys.argv[1]).put_object(Bucket=sys.argv[2], Key="scene", Body=b"draft")`,
		relay.URL, f.bucket)
	require.EqualValues(f, 2, attemptCount.Load())
	content, _, err := allocation.Get(f.Context(), "scene")
	require.NoError(f, err)
	require.Equal(f, "edit", string(content))
}
