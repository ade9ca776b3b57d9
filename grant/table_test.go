package grant

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"tidewater/protocol"
)

func wallet(name byte) *secp256k1.PrivateKey { return secp256k1.PrivKeyFromBytes([]byte{name}) }

func head(m *Message, scheme byte) []byte {
	return append(binary.BigEndian.AppendUint64(append([]byte(tagGrant), m.Key[:]...), m.expiryMs()), scheme)
}

// step acts on a table. Wallets and keys have letters for names, and times are in seconds.
type step func(*testing.T, *Table)

func at(time protocol.Stamp) protocol.Entry { return protocol.Entry{Time: time * protocol.Second} }

// sends applies a message at second 1.
func sends(sender, signer, owner, key byte, expiry protocol.Stamp, want error) step {
	return func(t *testing.T, table *Table) {
		m := &Message{Owner: walletAccount(wallet(owner).PubKey()), Key: protocol.PublicKey{key}, Expiry: expiry * protocol.Second}
		signature := ecdsa.SignCompact(wallet(signer), typedDataHash(table.Venue, m), false)
		m = must(Parse(slices.Concat(head(m, schemeWallet), m.Owner[:addressSize], signature[1:], signature[:1])))
		if table.Shelf != nil {
			table.VerifyAhead(maps.All(map[protocol.Entry]protocol.Call{{}: {Payload: m.payload}, at(1): {Payload: m.payload[1:]}}))
			m.proof = nil // so that Apply cannot check it again
		}
		if err := table.Apply(at(1), protocol.PublicKey{sender}, m); !errors.Is(err, want) {
			t.Fatalf("%c for %c until %d: got %v, want %v", key, owner, expiry, err, want)
		}
	}
}

func grants(owner, key byte, expiry protocol.Stamp, want error) step {
	return sends(key, owner, owner, key, expiry, want)
}

func revokes(owner, key byte, want error) step { return sends('z', owner, owner, key, 0, want) }

func trades(key byte, time protocol.Stamp, owner byte) step {
	return func(t *testing.T, table *Table) {
		if got, err := table.Owner(at(time), protocol.PublicKey{key}); err != nil || got != walletAccount(wallet(owner).PubKey()) {
			t.Fatalf("%c at %d: got %v and %v, want %c", key, time, got, err, owner)
		}
	}
}

func fails(key byte, time protocol.Stamp, want error) step {
	return func(t *testing.T, table *Table) {
		if _, err := table.Owner(at(time), protocol.PublicKey{key}); !errors.Is(err, want) {
			t.Fatalf("%c at %d: got %v, want %v", key, time, err, want)
		}
	}
}

// opensA opens owner A, and uses up all but some of its room.
func opensA(room int) step {
	return func(_ *testing.T, table *Table) {
		account := walletAccount(wallet('A').PubKey())
		table.Open(account)
		table.Opened[account] += KeysOfOwner - room
	}
}

type memoryShelf map[string][]byte

func (s memoryShelf) Get(name string) []byte { return s[name] }

func TestTable(t *testing.T) {
	for name, steps := range map[string][]step{
		"a grant ends at its expiry":       {fails('k', 1, ErrNoGrant), grants('A', 'k', 5, nil), trades('k', 4, 'A'), fails('k', 5, ErrExpired)},
		"an expired grant is refused":      {grants('A', 'k', 1, ErrExpired), fails('k', 1, ErrNoGrant)},
		"a replay does not undo a renewal": {grants('A', 'k', 5, nil), grants('A', 'k', 9, nil), grants('A', 'k', 5, nil), trades('k', 8, 'A')},
		"a stranger cannot claim a key":    {sends('z', 'B', 'B', 'k', 5, errSender), fails('k', 1, ErrNoGrant)},
		"a key cannot claim an owner":      {sends('k', 'B', 'A', 'k', 5, errSignature), fails('k', 1, ErrNoGrant)},
		"a key keeps its owner":            {grants('A', 'k', 5, nil), grants('B', 'k', 9, errTaken), trades('k', 1, 'A'), fails('k', 5, ErrExpired)},
		"a revocation is permanent":        {grants('A', 'k', 5, nil), revokes('A', 'k', nil), grants('A', 'k', 9, ErrRevoked), fails('k', 1, ErrRevoked)},
		"a revocation spares other keys":   {grants('A', 'k', 5, nil), grants('A', 'l', 5, nil), revokes('A', 'k', nil), trades('l', 1, 'A')},
		"a withheld grant can be revoked":  {revokes('A', 'k', nil), grants('A', 'k', 5, ErrRevoked), fails('k', 1, ErrNoGrant)},
		"a stranger cannot revoke":         {grants('A', 'k', 5, nil), revokes('B', 'k', nil), sends('k', 'B', 'A', 'k', 0, errSignature), trades('k', 1, 'A')},
		"a stranger cannot revoke ahead":   {revokes('B', 'k', nil), grants('A', 'k', 5, nil), trades('k', 1, 'A')},
		"filling the table saves no thief": {grants('A', 'k', 5, nil), revokes('B', 'x', nil), grants('B', 'y', 5, nil), grants('A', 'k', 6, nil),
			revokes('A', 'k', nil), fails('k', 1, ErrRevoked), revokes('A', 'l', errFull), grants('A', 'l', 5, errFull),
			fails('l', 1, ErrNoGrant), trades('y', 1, 'B')},
		"strangers cannot shut out an opened owner": {revokes('B', 'w', nil), revokes('B', 'x', nil), revokes('B', 'y', nil), opensA(KeysOfOwner),
			grants('A', 'k', 5, nil), revokes('A', 'l', nil), grants('A', 'l', 5, ErrRevoked), trades('k', 1, 'A')},
		"an opened owner uses only its own room": {opensA(3), grants('A', 'k', 5, nil), grants('A', 'l', 5, nil), revokes('A', 'l', nil), revokes('A', 'm', nil),
			opensA(KeysOfOwner), grants('A', 'n', 5, errQuota), grants('A', 'k', 9, nil), revokes('A', 'm', nil), trades('k', 8, 'A'), grants('B', 'y', 5, nil)},
		"an owner with no room can still revoke": {opensA(1), grants('A', 'k', 5, nil), sends('z', 'B', 'A', 'l', 0, errSignature), trades('k', 1, 'A'),
			revokes('A', 'l', nil), grants('A', 'l', 5, errQuota), fails('k', 1, ErrRevoked), grants('A', 'k', 9, ErrRevoked)},
	} {
		t.Run(name, func(t *testing.T) {
			saved := []byte("{}")
			for _, step := range steps { // with a restart after each
				table := &Table{Venue: Venue{Name: "venue", MaxKeys: 3}}
				step(t, must(table, json.Unmarshal(saved, table)))
				saved = must(json.Marshal(table))
			}
		})
		if name == "filling the table saves no thief" {
			continue
		}
		t.Run(name+", with a shelf", func(t *testing.T) {
			shelf := memoryShelf{}
			table := &Table{Venue: Venue{Name: "venue", MaxKeys: 1}, Shelf: shelf}
			for _, step := range steps {
				step(t, table)
				maps.Copy(shelf, table.Records())
				table.Shelved()
			}
		})
	}
}

func TestStrangersThatFillAShelfCannotShutOutAnOpenedOwner(t *testing.T) {
	table := &Table{Venue: Venue{Name: "venue"}, Shelf: memoryShelf{}, MaxRecords: 1}
	for _, step := range []step{revokes('B', 'x', nil), grants('B', 'y', 5, ErrNoRoom), opensA(KeysOfOwner),
		grants('A', 'k', 5, nil), revokes('A', 'l', nil), grants('A', 'l', 5, ErrRevoked), trades('k', 1, 'A')} {
		step(t, table)
	}
}
