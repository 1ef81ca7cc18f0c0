package http1

import (
	"bufio"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func parseRequest(text string) (request Request, err error) {
	var parser requestParser
	err = parser.readRequest(bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(text)), 16), &request)
	return request, err
}

const requestStart = "PUT / HTTP/1.1\r\nHost: h\r\n"

// refusedRequests maps a header, without its empty line, to the expected status.
var refusedRequests = map[string]int{
	"GET /\r\nHost: h\r\n":               400,
	"GET  / HTTP/1.1\r\nHost: h\r\n":     400,
	"GET / HTTP/2.0\r\nHost: h\r\n":      400,
	"GET /%zz HTTP/1.1\r\nHost: h\r\n":   400,
	"GET /a\rb HTTP/1.1\r\nHost: h\r\n":  400,
	"GET a HTTP/1.1\r\nHost: h\r\n":      400,
	"GET / HTTP/1.1\r\n":                 400,
	"GET / HTTP/1.1\nHost: h\r\n":        400,
	"\r\n":                               400,
	requestStart + "Host: h\r\n":         400,
	requestStart + "A: b\r\n c: d\r\n":   400,
	requestStart + "A : b\r\n":           400,
	requestStart + ": b\r\n":             400,
	requestStart + "A\r\n":               400,
	requestStart + "A: b\r\r\n":          400,
	requestStart + "A: b\x00\r\n":        400,
	requestStart + "Expect: other\r\n":   417,
	requestStart + "Content-Length:\r\n": 400,

	requestStart + "Content-Length: +1\r\n":                                       400,
	requestStart + "Content-Length: 9223372036854775808\r\n":                      400,
	requestStart + "Content-Length: 1\r\nContent-Length: 1\r\n":                   400,
	requestStart + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n":          400,
	"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n":                            400,
	requestStart + "Transfer-Encoding: gzip, chunked\r\n":                         501,
	requestStart + "Transfer-Encoding: chun\u212aed\r\n":                          501,
	requestStart + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n": 501,
	requestStart + "A: " + strings.Repeat("b", maxHeaderSize) + "\r\n":            431,
	requestStart + strings.Repeat("A: b\r\n", maxFieldCount):                      431,
}

func TestMalformedOrAmbiguousHeaderIsRefused(t *testing.T) {
	for text, expectedStatus := range refusedRequests {
		_, err := parseRequest(text + "\r\n")
		refusal, found := errors.AsType[*requestError](err)
		require.True(t, found, "%.100q: %v", text, err)
		require.Equal(t, expectedStatus, refusal.status, "%.100q", text)
	}
}

var acceptedRequests = map[string]Request{
	"\r\nGET /a//../%20+%2F?b=%20?c HTTP/1.1\r\nX-B: 2\r\nHOST:h:1\r\nx-a:\r\nx-b: \t1 é\t\r\n\r\n": {
		Method: "GET", Path: "/a//../ +/", RawQuery: "b=%20?c", Host: "h:1", Header: Header{{"host", "h:1"}, {"x-a", ""}, {"x-b", "2,1 é"}},
	},
	"PUT http://a/b?c HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: Chunked\r\nExpect: 100-Continue\r\nConnection: a, Close\r\n\r\n": {
		Method: "PUT", Path: "/b", RawQuery: "c", Host: "a", ContentLength: -1, expectsContinue: true, isLast: true,
		Header: Header{{"connection", "a, Close"}, {"expect", "100-Continue"}, {"host", "h"}, {"transfer-encoding", "Chunked"}},
	},
	"PUT / HTTP/1.0\r\nContent-Length: 07\r\n\r\n": {
		Method: "PUT", Path: "/", ContentLength: 7, isLast: true, isLegacy: true, Header: Header{{"content-length", "07"}},
	},
}

func TestHeaderIsParsed(t *testing.T) {
	for text, expected := range acceptedRequests {
		actual, err := parseRequest(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// FuzzRequestAgreesWithStandardLibrary requires that net/http, as a proxy, finds the same request and the same end of its header.
func FuzzRequestAgreesWithStandardLibrary(f *testing.F) {
	for text := range refusedRequests {
		f.Add(text[:min(len(text), 200)] + "\r\n")
	}
	for text := range acceptedRequests {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parser requestParser
		var actual Request
		reader := bufio.NewReaderSize(strings.NewReader(text), len(text))
		if parser.readRequest(reader, &actual) != nil {
			return
		}
		referenceReader := bufio.NewReaderSize(strings.NewReader(strings.TrimPrefix(text, "\r\n")), len(text))
		expected, err := http.ReadRequest(referenceReader)
		if actual.Header.Get("trailer") != "" || actual.Method == http.MethodConnect {
			return // net/http has further rules for these
		}
		require.NoError(t, err)
		require.Equal(t,
			[]any{expected.Method, expected.URL.Path, expected.URL.RawQuery, expected.Host, expected.ContentLength, referenceReader.Buffered()},
			[]any{actual.Method, actual.Path, actual.RawQuery, actual.Host, actual.ContentLength, reader.Buffered()})
		for name, values := range expected.Header {
			if name != "Cache-Control" { // which net/http derives from Pragma
				require.Equal(t, strings.Join(values, ","), actual.Header.Get(strings.ToLower(name)))
			}
		}
	})
}
