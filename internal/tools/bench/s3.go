package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// credential is an access key, with its signing key of the current day.
type credential struct {
	accessKey, secretKey string
	signingKey           atomic.Pointer[sigv4.Key]
}

func (c *credential) getSigningKey(timestamp, region string) *sigv4.Key {
	key := c.signingKey.Load()
	if key == nil || key.GetScope()[:sigv4.DateLength] != timestamp[:sigv4.DateLength] {
		key = sigv4.DeriveKey(c.secretKey, sigv4.FormatScope(timestamp, region))
		c.signingKey.Store(key)
	}
	return key
}

// failbackDelay is how long a worker stays on another endpoint after its own one failed.
const failbackDelay = 5 * time.Second

// s3Store is a minimal S3 client on one connection.
type s3Store struct {
	config      *Config
	credentials []*credential
	// endpoints starts with this worker's own.
	endpoints     []endpoint
	endpointIndex int
	failoverTime  time.Time
	connection    *httpConnection

	timestamp       string
	timestampSecond int64
	requestBuffer   []byte
	responseBody    bytes.Buffer
}

// s3Call is one HTTP exchange.
type s3Call struct {
	request
	method string
	query  []sigv4.Field
	body   *content
	// output receives the body of a successful response. Without it, the body goes to responseBody.
	output io.Writer
}

func (s *s3Store) createAllocation(ctx context.Context, target request) error {
	_, err := s.executeCall(ctx, &s3Call{request: target, method: http.MethodPut})
	return err
}

func (s *s3Store) putFile(ctx context.Context, target request, body *content) (string, error) {
	header, err := s.executeCall(ctx, &s3Call{request: target, method: http.MethodPut, body: body})
	return header.etag, err
}

func (s *s3Store) getFile(ctx context.Context, target request, output io.Writer) (fileEntry, error) {
	header, err := s.executeCall(ctx, &s3Call{request: target, method: http.MethodGet, output: output})
	return fileEntry{target.path, header.contentLength, header.etag}, err
}

func (s *s3Store) statFile(ctx context.Context, target request) (fileEntry, error) {
	header, err := s.executeCall(ctx, &s3Call{request: target, method: http.MethodHead})
	return fileEntry{target.path, header.contentLength, header.etag}, err
}

func (s *s3Store) deleteFile(ctx context.Context, target request) error {
	_, err := s.executeCall(ctx, &s3Call{request: target, method: http.MethodDelete})
	return err
}

func (s *s3Store) listFiles(ctx context.Context, target request, output []fileEntry) ([]fileEntry, error) {
	query := []sigv4.Field{{Name: "list-type", Value: "2"}, {Name: "prefix", Value: target.path}, {Name: "continuation-token"}}
	target.path = ""
	for call := (s3Call{request: target, method: http.MethodGet, query: query[:2]}); ; call.query = query {
		if _, err := s.executeCall(ctx, &call); err != nil {
			return output, err
		}
		output, query[2].Value = parseListing(s.responseBody.String(), output)
		if query[2].Value == "" {
			return output, nil
		}
	}
}

func (s *s3Store) close() {
	if s.connection != nil {
		s.connection.close()
		s.connection = nil
	}
}

func (s *s3Store) failOver() {
	s.close()
	s.endpointIndex, s.failoverTime = (s.endpointIndex+1)%len(s.endpoints), time.Now()
}

func (s *s3Store) executeCall(ctx context.Context, call *s3Call) (header responseHeader, err error) {
	if s.endpointIndex != 0 && time.Since(s.failoverTime) > failbackDelay {
		s.close()
		s.endpointIndex = 0
	}
	if s.connection == nil {
		if s.connection, err = dialEndpoint(ctx, s.endpoints[s.endpointIndex], call.deadline); err != nil {
			s.failOver()
			return header, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
		}
	}
	if err = s.sendRequest(call); err == nil {
		header, err = s.receiveResponse(call)
	}
	if err != nil {
		s.failOver()
		return header, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	if header.isLast {
		s.close()
	}
	if header.status/100 == 2 {
		return header, nil
	}
	return header, convertS3Error(header, s.responseBody.String())
}

func (s *s3Store) sendRequest(call *s3Call) error {
	s.requestBuffer = s.appendHeader(s.requestBuffer[:0], call)
	if call.body != nil {
		s.requestBuffer = append(s.requestBuffer, call.body.data...)
	}
	if err := s.connection.SetDeadline(call.deadline); err != nil {
		return err
	}
	_, err := s.connection.Write(s.requestBuffer)
	if err == nil && call.body != nil && call.body.data == nil {
		_, err = call.body.WriteTo(s.connection)
	}
	return err
}

func (s *s3Store) appendHeader(output []byte, call *s3Call) []byte {
	if now := time.Now(); now.Unix() != s.timestampSecond {
		s.timestamp, s.timestampSecond = now.UTC().Format(sigv4.TimestampLayout), now.Unix()
	}
	payloadHash, size := s.hashPayload(call.body)
	signed := sigv4.Request{
		Method: call.method, Path: strings.TrimSuffix("/"+call.allocation+"/"+call.path, "/"), Query: call.query,
		PayloadHash: payloadHash, Timestamp: s.timestamp,
		Headers: []sigv4.Field{
			{Name: "host", Value: s.endpoints[s.endpointIndex].host},
			{Name: "x-amz-content-sha256", Value: payloadHash},
			{Name: "x-amz-date", Value: s.timestamp},
		},
	}
	output = sigv4.AppendEscapedPath(append(append(output, call.method...), ' '), signed.Path)
	if len(call.query) > 0 {
		output = sigv4.AppendQuery(append(output, '?'), call.query)
	}
	output = append(append(output, " HTTP/1.1\r\nHost: "...), signed.Headers[0].Value...)
	output = append(append(output, "\r\nX-Amz-Content-Sha256: "...), payloadHash...)
	output = append(append(output, "\r\nX-Amz-Date: "...), s.timestamp...)
	if call.method == http.MethodPut {
		output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), size, 10)
	}
	key := s.credentials[call.keyIndex]
	output = key.getSigningKey(s.timestamp, s.config.Region).AppendAuthorization(append(output, "\r\nAuthorization: "...),
		key.accessKey, &signed)
	return append(output, "\r\n\r\n"...)
}

func (s *s3Store) hashPayload(body *content) (payloadHash string, size int64) {
	switch {
	case body == nil:
		return sigv4.EmptyPayloadHash, 0
	case s.config.UnsignedPayload:
		return sigv4.UnsignedPayload, body.size
	case body.data != nil:
		sum := sha256.Sum256(body.data)
		return hex.EncodeToString(sum[:]), body.size
	}
	hash := sha256.New()
	_, _ = body.WriteTo(hash) // a hash never fails
	return hex.EncodeToString(hash.Sum(nil)), body.size
}

func (s *s3Store) receiveResponse(call *s3Call) (responseHeader, error) {
	s.responseBody.Reset()
	header, err := s.connection.readHeader()
	if err != nil || call.method == http.MethodHead {
		return header, err
	}
	output := call.output
	if output == nil || header.status != http.StatusOK {
		output = &s.responseBody
	}
	return header, s.connection.readBody(&header, output)
}
