package api

import (
	"encoding/json"
	"errors"
	"net/http"
)

// StatusCodes has the HTTP status of each error code.
var StatusCodes = map[ErrorCode]int{
	ErrNotFound:            http.StatusNotFound,
	ErrAlreadyExists:       http.StatusConflict,
	ErrPermission:          http.StatusForbidden,
	ErrInvalidArgument:     http.StatusBadRequest,
	ErrUnavailable:         http.StatusServiceUnavailable,
	ErrOutcomeUnknown:      http.StatusInternalServerError,
	ErrTooFewNodes:         http.StatusServiceUnavailable,
	ErrCertificateReplaced: http.StatusForbidden,
	ErrRecordsRequired:     http.StatusConflict,
	ErrIncompatible:        http.StatusPreconditionFailed,
	ErrSuperseded:          http.StatusConflict,
}

// WriteError answers with err, or with ErrOutcomeUnknown if err is no Error.
func WriteError(w http.ResponseWriter, err error) {
	var refusal *Error
	if !errors.As(err, &refusal) {
		refusal = NewError(ErrOutcomeUnknown, "%v", err)
	}
	WriteJSON(w, StatusCodes[refusal.Code], refusal)
}

// WriteJSON answers with the encoding of value.
func WriteJSON(w http.ResponseWriter, statusCode int, value any) {
	body, _ := json.Marshal(value) // The callers' values have only strings, integers and booleans.
	WriteBody(w, statusCode, body)
}

// WriteBody answers with body, which is JSON.
func WriteBody(w http.ResponseWriter, statusCode int, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	_, _ = w.Write(body) // The client retries after a broken response.
}
