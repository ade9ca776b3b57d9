package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// maxChangeJSON bounds a change as it is handed in.
const maxChangeJSON = 1 << 20

// NextKey is where an operator puts the key that it is to have in the next committee.
type NextKey interface {
	// Read returns nil if there is none.
	Read() (*protocol.PrivateKey, error)
	// Note keeps the handovers that give the operator its key and addresses, apart from its data.
	Note([]*protocol.Handover) error
	// Promote makes the next key the one that the operator starts with, and erases the last.
	Promote() error
}

// findKey is replica.Config.FindKey. The handover is on disk by now, so the old key has nothing left to sign.
func (n *node) findKey(public protocol.PublicKey) *protocol.PrivateKey {
	next, err := n.readNextKey()
	keys := append(slices.Clip(n.LaterKeys), next)
	i := slices.IndexFunc(keys, func(key *protocol.PrivateKey) bool { return key != nil && key.Public() == public })
	if i < 0 {
		n.Logger.Error("this operator is out of the committee: it lacks its seat's new key", "key", public, "error", err)
		return nil
	}
	if err := errors.Join(n.mesh.SetKey(keys[i]), n.doors.SetKey(keys[i])); err != nil {
		n.stop(err)
	}
	if keys[i] == next {
		if err = n.noteHandovers(); err == nil {
			err = n.NextKey.Promote()
		}
		if err != nil {
			n.Logger.Error("the retired key is still on disk; run tidewater committee fetch, and move the next key over it", "error", err)
		}
	}
	return keys[i]
}

func (n *node) noteHandovers() error {
	n.noting.Lock()
	defer n.noting.Unlock()
	return n.NextKey.Note(n.Genesis.Handovers())
}

// watchHandovers notes each beside the key, since a start listens where the handovers that it has say.
func (n *node) watchHandovers(ctx context.Context) {
	noted, atStart := 0, n.Genesis.Latest().Operators[n.self]
	wait.Every(ctx, 250*time.Millisecond, func() {
		latest := n.Genesis.Latest()
		if n.NextKey == nil || latest.Term() == noted {
			return
		}
		noted = latest.Term()
		if err := n.noteHandovers(); err != nil {
			n.Logger.Warn("the key's folder cannot be written, so run tidewater committee fetch before a start on a new disk", "error", err)
		}
		if now := latest.Operators[n.self]; now.Name == atStart.Name && (now.PeerAddress != atStart.PeerAddress || now.ClientURL != atStart.ClientURL) {
			n.Logger.Warn("this operator has new addresses; restart the node, unless it listens there already", "peer_address", now.PeerAddress, "client_url", now.ClientURL)
		}
	})
}

func (n *node) readNextKey() (*protocol.PrivateKey, error) {
	if n.NextKey == nil {
		return nil, nil
	}
	return n.NextKey.Read()
}

// watchNextKey keeps the status true, so that nobody submits a change for which this operator is not ready.
// It also passes on a key that comes after its committee has taken over.
func (n *node) watchNextKey(ctx context.Context) {
	var complaint string
	wait.Every(ctx, 250*time.Millisecond, func() {
		key, err := n.readNextKey()
		if err != nil && err.Error() != complaint {
			complaint = err.Error()
			n.Logger.Error("the next key cannot be used", "error", err)
		}
		var public *protocol.PublicKey
		if key != nil {
			public = new(key.Public())
		}
		if n.nextKey.Store(public); key != nil && *public == n.Genesis.Latest().Operators[n.self].Key {
			n.post(ctx, n.replica.SeekKey)
		}
	})
}

// postChange takes an approved change from anyone: the approvals are its authority.
func (n *node) postChange(r *http.Request) (any, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxChangeJSON+1))
	if len(body) > maxChangeJSON {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "a change may have at most %d bytes", maxChangeJSON)
	}
	var change protocol.Change
	if err == nil {
		err = protocol.DecodeStrictly(body, &change)
	}
	if err == nil {
		err = change.Verify(n.Genesis)
	}
	switch latest := n.Genesis.Latest().Epoch; {
	case errors.Is(err, protocol.ErrUnknownCommittee):
		return nil, protocol.Errorf(protocol.CodeBehind, "this operator is still in epoch %d", latest)
	case err != nil:
		return nil, protocol.Errorf(protocol.CodeMalformed, "the change: %.300v", err)
	case change.Committee.Epoch <= latest:
		return nil, protocol.Errorf(protocol.CodeExpired, "the network is in epoch %d already", latest)
	}
	if err := n.replica.CheckChange(&change); err != nil {
		return nil, err
	}
	n.post(r.Context(), n.replica.Offer(&change))
	return answer.WithStatus{Status: http.StatusAccepted, Body: map[string]protocol.Hash{"committee": change.Committee.Hash()}}, nil
}
