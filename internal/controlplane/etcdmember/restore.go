package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/state"
)

var errBackupIsAwaited = errors.New("the controllers began from a backup that none has imported yet; start one with that --restore-from")

// prepareRestore returns the backup to import, or nil. It runs before the other controllers can read the positions.
// The option stays harmless after the restore, so that a supervisor can restart the controller with it.
func prepareRestore(config *Config, file *PositionFile, clusterID string, hasPeerWithState bool) (*Backup, error) {
	own, isEmpty := file.Load(), !HasEtcdLog(config)
	if config.RestoreFrom == "" || (own.WasRestored && !isEmpty) {
		return nil, nil
	}
	if !isEmpty && own.PendingBackup == "" {
		return nil, fmt.Errorf("--restore-from needs an empty data directory, and %s has state; empty it on every controller, or drop the option",
			config.DataDirectory)
	}
	source, err := LoadBackup(config.RestoreFrom, clusterID, config.RecordCipher)
	if err != nil && isEmpty && hasPeerWithState {
		config.Logger.Warn("ignoring --restore-from, because another controller has a state", "error", err)
		return nil, file.Update(func(own *Positions) { own.WasRestored = true })
	}
	if err != nil {
		return nil, fmt.Errorf("--restore-from: %w", err)
	}
	if !isEmpty && own.PendingBackup != source.checksum {
		return nil, fmt.Errorf("--restore-from: %s has part of another backup; empty it on every controller", config.DataDirectory)
	}
	return source, file.Update(func(own *Positions) { own.PendingBackup = source.checksum })
}

// agreeOnBackup precedes the founding of a cluster. A controller without the option must not initialize an empty state
// while another imports a backup, and the records of two backups must not mix.
func (p *PeerPort) agreeOnBackup(answers map[string]Positions) error {
	expected := p.Positions.Load().PendingBackup
	for name, answer := range answers {
		if expected == "" {
			expected = answer.PendingBackup
		} else if answer.PendingBackup != "" && answer.PendingBackup != expected {
			return fmt.Errorf("controller %q restores another backup; empty the data directories, and give all controllers the same file", name)
		}
	}
	return p.Positions.Update(func(own *Positions) { own.PendingBackup = expected })
}

// finishRestore returns once the backup that the controllers have agreed on is in etcd. source is nil if this one lacks the file.
func (p *PeerPort) finishRestore(ctx context.Context, member *Member, source *Backup) error {
	if p.Positions.Load().PendingBackup == "" {
		return nil
	}
	if err := member.WaitUntilReady(ctx); err != nil {
		return err
	}
	for logAt := time.Now().Add(startLogInterval); ; time.Sleep(startRetryInterval) {
		err := p.tryImport(ctx, member, source)
		switch {
		case err == nil:
			return p.Positions.Update(func(own *Positions) { own.PendingBackup, own.WasRestored = "", true })
		case ctx.Err() != nil:
			return err
		case time.Now().After(logAt):
			p.Config.Logger.Warn("waiting for the restore", "error", err)
			logAt = time.Now().Add(startLogInterval)
		}
	}
}

func (p *PeerPort) tryImport(ctx context.Context, member *Member, source *Backup) error {
	readContext, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := member.client.Get(readContext, state.HeaderKey)
	if err != nil {
		return err
	}
	if len(response.Kvs) > 0 {
		if source != nil {
			p.Config.Logger.Info("the other controllers have a state already, so this one uses it instead of importing the backup")
		}
		return nil
	}
	if source == nil {
		return errBackupIsAwaited
	}
	if err := member.importBackup(ctx, source); err != nil {
		return err
	}
	p.Config.Logger.Warn("restored the backup; the nodes supply the later changes", "backup_time", source.CreatedAt)
	return nil
}
