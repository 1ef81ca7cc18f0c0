// Command httpservers answers `ostraka bench` from memory, without authentication, through one of two HTTP servers.
// It measures the HTTP exchange alone: journal/http-server.md.
//
// usage: httpservers net/http|http1 127.0.0.1:PORT
package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/gateway/http1"
)

type file struct {
	etag string
	data []byte
}

var files sync.Map

// answerRequest supports only the calls of the workloads get-4k and get-one.
func answerRequest(method, path, query string, body []byte) file {
	switch {
	case method == http.MethodPut:
		etag := fmt.Sprintf(`"%x"`, md5.Sum(body))
		files.Store(path, file{etag, bytes.Clone(body)})
		return file{etag: etag}
	case query != "":
		return listFiles(path+"/", query)
	default:
		stored, _ := files.Load(path)
		return stored.(file)
	}
}

func listFiles(bucket, query string) file {
	parameters, _ := url.ParseQuery(query)
	var entries []string
	for path, stored := range files.Range {
		if key, found := strings.CutPrefix(path.(string), bucket); found && strings.HasPrefix(key, parameters.Get("prefix")) {
			entries = append(entries, fmt.Sprintf("<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>",
				key, stored.(file).etag, len(stored.(file).data)))
		}
	}
	slices.Sort(entries)
	return file{data: []byte(strings.Join(entries, ""))}
}

func serveStandard(response http.ResponseWriter, request *http.Request) {
	var body []byte
	if request.ContentLength != 0 {
		body, _ = io.ReadAll(request.Body)
	}
	answer := answerRequest(request.Method, request.URL.Path, request.URL.RawQuery, body)
	response.Header()["ETag"] = []string{answer.etag}
	response.Header()["Content-Type"] = []string{"binary/octet-stream"}
	response.Header()["Content-Length"] = []string{strconv.Itoa(len(answer.data))}
	_, _ = response.Write(answer.data)
}

func serveOwn(_ context.Context, request *http1.Request, response *http1.Response) {
	body, isTaken := request.TakeBufferedBody()
	if !isTaken {
		body, _ = io.ReadAll(request.Body)
	}
	answer := answerRequest(request.Method, request.Path, request.RawQuery, body)
	response.AddHeader("ETag", answer.etag)
	response.AddHeader("Content-Type", "binary/octet-stream")
	response.WriteHeader(http.StatusOK, int64(len(answer.data)))
	_, _ = response.Write(answer.data)
}

func main() {
	debug.SetGCPercent(2000) // about the headroom that the gateway has
	listener, err := net.Listen("tcp", os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	switch os.Args[1] {
	case "net/http":
		err = (&http.Server{Handler: http.HandlerFunc(serveStandard), ReadTimeout: time.Minute, WriteTimeout: time.Minute}).Serve(listener)
	default:
		err = http1.Serve(context.Background(), listener, http1.Config{
			Handler: serveOwn, MaxConnections: 1000, StallTimeout: time.Minute, IdleTimeout: time.Minute, Logger: slog.Default(),
		})
	}
	log.Fatal(err)
}
