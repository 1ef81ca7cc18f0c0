package gateway

import (
	"net/http"
	"strings"
	"time"
)

const (
	// An UploadPartCopy that still moves data after earlyHeaderDelay sends status 200, as S3 does, and later has its result or its error
	// in the body. CopyObject does not: SDKs repeat a request after any such error, and the repetition would replace a conflicting save.
	// The SDK for C++ reports that conflict, and times out after 3 s, so it gets the header for both calls.
	earlyHeaderDelay    = 30 * time.Second
	cppEarlyHeaderDelay = time.Second
	whitespaceInterval  = 250 * time.Millisecond
	// keepAliveText keeps the rate above the 1 byte a second that the SDK for C++ requires.
	keepAliveText = "        "
)

// newCopyObserver returns the step that follows each fetch of a copy's source.
// It ends the copy if the caller has lost access or closed the connection, and keeps the caller from timing out.
func (r *request) newCopyObserver() func() error {
	nextWriteTime := r.startTime.Add(earlyHeaderDelay)
	allowsEarlyHeader := r.hasParameter("uploadId")
	if strings.Contains(r.Header.Get("user-agent"), "aws-sdk-cpp") {
		nextWriteTime, allowsEarlyHeader = r.startTime.Add(cppEarlyHeaderDelay), true
	}
	return func() error {
		if err := r.checkCaller(); err != nil {
			return err
		}
		if now := time.Now(); allowsEarlyHeader && now.After(nextWriteTime) && r.AcceptsChunks() {
			nextWriteTime = now.Add(whitespaceInterval)
			r.sendKeepAlive()
		}
		return nil
	}
}

func (r *request) sendKeepAlive() {
	text := keepAliveText
	if !r.response.IsChunked() {
		r.response.AddHeader("Content-Type", "application/xml")
		r.response.WriteChunkedHeader(http.StatusOK)
		text = xmlDeclaration
	}
	_, _ = r.response.Write([]byte(text)) // the next checkCaller sees that the peer is gone
}
