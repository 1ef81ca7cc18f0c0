# Secrets reached logs

Status: current

Found by an independent test of the guards, by a model (`guards_audit_log_records_secret`, `guards_json_log_reveals_secret`).

**Symptom.** `key revoke SECRET` and `key grant SECRET` put the whole secret into the audit log, and half of it into the error. slog's JSON handler logged the
secret of a `client.Config` or `client.Key`.

**Cause.** The audit line and the error quoted an unvalidated argument. `Secret.LogValue` applies only to a direct attribute, and the JSON handler marshals a
struct.

**Fix.** The controllers quote only text that has the form of a key ID. `Config` and `Key` implement `slog.LogValuer`. slog does not resolve values inside a
slice or another struct, so its JSON handler still encodes those.

**Alternatives.** A redacting `MarshalJSON` would cover nested values, but programs that store a new key as JSON would lose its only copy of the secret.

**Test.** `TestAdministrativeActionsAreLogged`, `TestJSONLogRedactsSecrets`.

**Cost.** None.
