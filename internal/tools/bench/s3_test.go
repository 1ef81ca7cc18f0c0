package bench

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func openS3Store(t *testing.T, handlers ...http.HandlerFunc) (store, request) {
	config := NewConfig()
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	target, err := openBackend(t.Context(), &config)
	require.NoError(t, err)
	return target.newStore(0), request{allocation: "bucket", path: "a/", deadline: time.Now().Add(time.Minute)}
}

func TestS3StoreReadsChunkedAndPagedListing(t *testing.T) {
	s3, call := openS3Store(t, func(response http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(response).Flush()
		if r.URL.Query().Get("continuation-token") == "x&y" {
			fmt.Fprint(response, `<IsTruncated>false</IsTruncated><Contents><Size>2</Size><ETag>"f"</ETag><Key>a/2</Key></Contents>`)
			return
		}
		fmt.Fprint(response,
			`<MaxKeys>1</MaxKeys><KeyCount>1</KeyCount><Contents><Key>a/1</Key><ETag>&#34;e&#34;</ETag><Size>1</Size></Contents>`+
				`<IsTruncated>true</IsTruncated><NextContinuationToken>x&amp;y</NextContinuationToken>`)
	})
	files, err := s3.listFiles(t.Context(), call, nil)
	require.NoError(t, err)
	require.Equal(t, []fileEntry{{"a/1", 1, "e"}, {"a/2", 2, "f"}}, files)
}

func TestS3StoreChangesEndpointAfterTruncatedResponse(t *testing.T) {
	s3, call := openS3Store(t,
		func(response http.ResponseWriter, _ *http.Request) { response.Header().Set("Content-Length", "10") },
		func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusNotFound) })
	_, err := s3.getFile(t.Context(), call, io.Discard)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	_, err = s3.getFile(t.Context(), call, io.Discard)
	require.True(t, isFileAbsent(err))
}

func TestOnlyOstrakaPromisesThat503WasNotApplied(t *testing.T) {
	require.ErrorIs(t, convertS3Error(responseHeader{status: 503, isFromOstraka: true}, ""), client.ErrUnavailable)
	require.ErrorIs(t, convertS3Error(responseHeader{status: 503}, ""), client.ErrOutcomeUnknown)
}
