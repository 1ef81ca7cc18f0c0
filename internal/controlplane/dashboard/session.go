package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

const (
	// sessionIdleTimeout ends a session whose page is closed or hidden.
	sessionIdleTimeout = time.Hour
	// maxSessionCount bounds the open clients. A further sign-in ends the session that was idle longest.
	maxSessionCount = 64
)

// session is a connection to the cluster with one admin key.
type session struct {
	control *api.Client
	store   *client.Client

	// The sessionTable's mutex guards these.
	lastUse   time.Time
	idleTimer *time.Timer
}

// openSession returns api.ErrPermission unless key is a valid admin key.
func openSession(ctx context.Context, config *Config, key security.AccessKey) (*session, error) {
	credentials, err := key.NewCredentials(config.AuthorityPEM)
	if err != nil {
		return nil, api.NewError(api.ErrPermission, "%v", err)
	}
	controlClient, err := api.Connect(ctx, api.Config{Controllers: config.Controllers, Credentials: credentials, Logger: config.Logger})
	if err != nil {
		return nil, err
	}
	record, err := controlClient.GetKey(ctx, key.ID)
	if err == nil && !record.Admin {
		err = api.NewError(api.ErrPermission, "access key %s is not an admin key", key.ID)
	}
	if err != nil {
		controlClient.Close()
		return nil, err
	}
	store := engine.New(engine.Config{Control: controlClient, Credentials: credentials, Logger: config.Logger})
	return &session{control: controlClient, store: (*client.Client)(store)}, nil
}

func (s *session) close() {
	s.idleTimer.Stop()
	_ = s.store.Close() // It never fails.
	s.control.Close()
}

// tokenHash is the key of a session, so that the time of a lookup reveals nothing about a token.
type tokenHash [sha256.Size]byte

func hashToken(token string) tokenHash { return sha256.Sum256([]byte(token)) }

// sessionTable is safe for concurrent use. The zero value is empty.
type sessionTable struct {
	mutex    sync.Mutex
	sessions map[tokenHash]*session
}

func (t *sessionTable) addSession(added *session) (token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions == nil {
		t.sessions = map[tokenHash]*session{}
	}
	if len(t.sessions) == maxSessionCount {
		t.removeLocked(t.findOldest())
	}
	token = rand.Text()
	added.lastUse, added.idleTimer = time.Now(), time.AfterFunc(sessionIdleTimeout, func() { t.removeSession(token) })
	t.sessions[hashToken(token)] = added
	return token
}

func (t *sessionTable) findOldest() (oldest tokenHash) {
	for hash, candidate := range t.sessions {
		if known := t.sessions[oldest]; known == nil || candidate.lastUse.Before(known.lastUse) {
			oldest = hash
		}
	}
	return oldest
}

// useSession extends the session and returns it, or returns nil.
func (t *sessionTable) useSession(token string) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.sessions[hashToken(token)]
	if found != nil {
		found.lastUse = time.Now()
		found.idleTimer.Reset(sessionIdleTimeout)
	}
	return found
}

func (t *sessionTable) removeSession(token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(hashToken(token))
}

func (t *sessionTable) removeLocked(hash tokenHash) {
	if found := t.sessions[hash]; found != nil {
		delete(t.sessions, hash)
		go found.close()
	}
}

func (t *sessionTable) closeAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hash := range t.sessions {
		t.removeLocked(hash)
	}
}
