package dashboard

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	maxSignInBytes  = 1 << 10
	suggestionCount = 20
	rankedCount     = 10
)

// signIn exchanges an admin key for a token. The page sends that in a header and not
// in a cookie, because a browser sends a cookie to every port of a host.
func (s *Server) signIn(w http.ResponseWriter, r *http.Request) {
	var key security.AccessKey
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSignInBytes)).Decode(&key) != nil {
		// The decoder's error could quote the secret.
		writeError(w, api.NewError(api.ErrInvalidArgument,
			"expected a JSON object with access_key and secret_key, of at most %d bytes", maxSignInBytes))
		return
	}
	opened, err := openSession(r.Context(), &s.config, key)
	if err != nil {
		writeError(w, err)
		return
	}
	s.config.Logger.Info("dashboard sign-in", "access_key", key.ID, "client", r.RemoteAddr)
	writeJSON(w, http.StatusOK, map[string]string{"token": s.sessions.addSession(opened)})
}

func getToken(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (s *Server) signOut(w http.ResponseWriter, r *http.Request) {
	s.sessions.removeSession(getToken(r))
	writeJSON(w, http.StatusOK, struct{}{})
}

func (s *Server) requireSession(query func(*session, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		current := s.sessions.useSession(getToken(r))
		if current == nil {
			writeError(w, api.NewError(api.ErrPermission, "the session has ended"))
			return
		}
		result, err := query(current, r)
		if err == nil {
			writeJSON(w, http.StatusOK, result)
			return
		}
		if getStatusCode(err) == http.StatusUnauthorized {
			s.sessions.removeSession(getToken(r))
		}
		writeError(w, err)
	}
}

func getOverview(s *session, r *http.Request) (any, error) { return s.control.GetOverview(r.Context()) }

func listAllocations(s *session, r *http.Request) (any, error) {
	return s.control.ListAllocations(r.Context(), api.AllocationQuery{Prefix: r.FormValue("prefix"), Limit: suggestionCount})
}

func listLargestAllocations(s *session, r *http.Request) (any, error) {
	return s.control.ListUsage(r.Context(), api.UsageQuery{Limit: rankedCount})
}

func compareHistories(s *session, r *http.Request) (any, error) {
	return s.store.Allocation(r.FormValue("allocation")).CompareHistories(r.Context())
}

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, api.ErrPermission), errors.Is(err, client.ErrPermission):
		return http.StatusUnauthorized
	case errors.Is(err, api.ErrInvalidArgument), errors.Is(err, client.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, client.ErrAllocationNotFound):
		return http.StatusNotFound
	default:
		return http.StatusServiceUnavailable
	}
}

func writeError(w http.ResponseWriter, err error) {
	writeJSON(w, getStatusCode(err), map[string]string{"error": err.Error()})
}

func writeJSON(w http.ResponseWriter, statusCode int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(body) // The page repeats its request.
}
