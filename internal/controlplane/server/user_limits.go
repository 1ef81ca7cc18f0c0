package server

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// maxUserRequestBytes is ample for each call of a key without admin rights. Decoding can take over 100 times a body's size.
	maxUserRequestBytes = 4 << 10
	// untrustedBodyTimeout bounds the wait for the body of a user or an anonymous caller.
	untrustedBodyTimeout = 10 * time.Second
	// maxUserReplyBytes bounds the replies that users have not read yet. One key can have half.
	maxUserReplyBytes = 512 << 20
)

// userReplyLimiter is keyed by access key. It is global, like the memory that it bounds.
var userReplyLimiter = limiter.NewLimiter[string](maxUserReplyBytes)

// decodeRequest reads a body of at most bodyLimit bytes into request.
func decodeRequest(w http.ResponseWriter, r *http.Request, from caller, bodyLimit int64, request any) error {
	if from.kind&(users|anonymous) != 0 {
		bodyLimit = min(bodyLimit, maxUserRequestBytes)
		// Neither call fails on an open connection.
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(untrustedBodyTimeout))
		defer func() { _ = control.SetReadDeadline(time.Time{}) }()
	}
	return json.NewDecoder(http.MaxBytesReader(w, r.Body, bodyLimit)).Decode(request)
}

// writeReply refuses a user whose key has too many unread replies. Users only read, so the refusal hides no change.
func writeReply(w http.ResponseWriter, from caller, body []byte) {
	if from.kind == users {
		if !userReplyLimiter.TryAcquire(from.Name, int64(len(body))) {
			api.WriteError(w, api.NewError(api.ErrUnavailable, "access key %s has too many unread replies", from.Name))
			return
		}
		defer userReplyLimiter.Release(from.Name, int64(len(body)))
	}
	api.WriteBody(w, http.StatusOK, body)
}
