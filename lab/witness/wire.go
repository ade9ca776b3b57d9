package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"
)

// This file and tree.go are written from docs/wire-format.md, and share no code
// with package protocol.

var big = binary.BigEndian

const (
	txHeaderBytes = 60
	entryBytes    = 88
	stampsPerMs   = 10_000
)

type hash [32]byte

func (h hash) String() string               { return hex.EncodeToString(h[:]) }
func (h hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil } //nolint:unparam // an interface
func (h *hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return errors.New("not 32 bytes of hex")
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// expiry is the Unix time in milliseconds with which an ID or a ref starts.
func (h hash) expiry() int64 { return int64(big.Uint64(h[:])>>16) &^ formatBit }

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(string(text))
	return err
}

func tag(name string) []byte {
	padded := make([]byte, 16, 256)
	copy(padded, "tidewater1:"+name)
	return padded
}

func appendText(b []byte, text string) []byte {
	return append(big.AppendUint32(b, uint32(len(text))), text...)
}

type operator struct {
	Name        string `json:"name"`
	Key         hash   `json:"key"`
	PeerAddress string `json:"peer_address"`
	ClientURL   string `json:"client_url"`
}

// network is a genesis file.
type network struct {
	Version   int               `json:"version"`
	Name      string            `json:"name"`
	Epoch     uint64            `json:"epoch"`
	Operators []operator        `json:"operators"`
	Leaders   []int             `json:"leaders"`
	Params    map[string]uint32 `json:"params"`

	text      []byte
	id        hash
	n, f      int
	quorum    int
	goodVotes *sync.Map
	handovers *handovers
	// secondDoors has a URL for each operator, if the witness has given them doors.
	secondDoors []string
}

// url is where a door is reached. Where an operator has only one, that stands for both.
func (g *network) url(d door) string {
	if d.number == 0 || g.secondDoors == nil {
		return g.Operators[d.operator].ClientURL
	}
	return g.secondDoors[d.operator]
}

var paramNames = []string{"tick_ms", "hold_ms", "deadline_ms", "max_expiry_ms", "max_payload"}

func parseNetwork(text []byte) (*network, error) {
	g := &network{text: text, goodVotes: new(sync.Map), handovers: new(handovers), Params: map[string]uint32{}}
	if err := json.Unmarshal(text, g); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	g.n = len(g.Operators)
	g.f, g.quorum = g.n/4, 2*g.n/3+1
	if g.n < 5 || g.n%4 != 1 {
		return nil, fmt.Errorf("genesis: %d operators are not 4f+1", g.n)
	}
	b := append(big.AppendUint64(appendText(tag("net"), g.Name), g.Epoch), byte(g.n))
	for _, o := range g.Operators {
		b = append(appendText(b, o.Name), o.Key[:]...)
	}
	for i := range g.n {
		if len(g.Leaders) == i {
			g.Leaders = append(g.Leaders, i)
		}
		b = append(b, byte(g.Leaders[i]))
	}
	defaults := []uint32{20, 200, 300, 30000, 4096}
	for i, name := range paramNames {
		if g.Params[name] == 0 {
			g.Params[name] = defaults[i]
		}
		b = big.AppendUint32(b, g.Params[name])
	}
	g.id = sha256.Sum256(b)
	return g, nil
}

func (g *network) maxExpiryMs() int64 { return int64(g.Params["max_expiry_ms"]) }

// unsigned returns a transaction with a zero signature.
func (g *network) unsigned(account ed25519.PublicKey, nonce uint64, expiry time.Time, payload []byte) []byte {
	b := append(append([]byte{1, 1}, g.id[:8]...), account...)
	b = append(big.AppendUint64(b, nonce), big.AppendUint64(nil, uint64(expiry.UnixMilli()))[2:]...)
	b = append(big.AppendUint32(b, uint32(len(payload))), payload...)
	return append(b, make([]byte, ed25519.SignatureSize)...)
}

func signatureOf(tx []byte) []byte { return tx[len(tx)-ed25519.SignatureSize:] }

func (g *network) names(tx []byte) (id, ref hash) {
	name := func(text []byte) (h hash) {
		sum := sha256.Sum256(text)
		copy(h[:], tx[50:56])
		copy(h[6:], sum[:])
		return h
	}
	id = name(append(append(tag("id"), g.id[:]...), tx[:len(tx)-ed25519.SignatureSize]...))
	return id, name(append(append(tag("ref"), id[:]...), signatureOf(tx)...))
}

// signedText is what a transaction's account signs.
func (g *network) signedText(tx []byte) []byte {
	id, _ := g.names(tx)
	return append(append(tag("tx"), g.id[:]...), id[:]...)
}

func (g *network) wellFormed(tx []byte) bool {
	return len(tx) >= txHeaderBytes+ed25519.SignatureSize && tx[0] == 1 && tx[1] == 1 && tx[50]&0x80 == 0 &&
		bytes.Equal(tx[2:10], g.id[:8]) && big.Uint32(tx[56:]) <= g.Params["max_payload"]
}

func (g *network) wellSigned(tx []byte) bool {
	return ed25519.Verify(tx[10:42], g.signedText(tx), signatureOf(tx))
}

type entry struct {
	Position uint64 `json:"position"`
	Batch    uint64 `json:"batch"`
	Time     uint64 `json:"time,string"`
	ID       hash   `json:"id"`
	Ref      hash   `json:"ref"`
}

type result struct {
	Height     uint64 `json:"height"`
	Size       uint64 `json:"size"`
	Root       hash   `json:"root"`
	Batches    uint64 `json:"batches"`
	Time       uint64 `json:"time,string"`
	Floor      uint64 `json:"floor,string"`
	Checkpoint hash   `json:"checkpoint"`
}

// settles reports whether a result has a settled time, as it does only once the network takes bundles.
func (r result) settles() bool {
	return big.Uint64(r.Checkpoint[:]) != 0 && [24]byte(r.Checkpoint[8:]) == [24]byte{}
}

type commit struct {
	View   uint64 `json:"view"`
	Block  hash   `json:"block"`
	Result result `json:"result"`
}

type vote struct {
	Operator  int      `json:"operator"`
	Signature hexBytes `json:"signature"`
}

type certificate struct {
	commit
	Votes []vote `json:"votes"`
}

func (g *network) voteText(c commit) []byte {
	r := c.Result
	b := big.AppendUint64(append(append(tag("op"), 3), g.id[:]...), g.Epoch+c.View>>termViewBits)
	b = append(big.AppendUint64(b, c.View), c.Block[:]...)
	b = append(big.AppendUint64(big.AppendUint64(b, r.Height), r.Size), r.Root[:]...)
	b = big.AppendUint64(big.AppendUint64(big.AppendUint64(b, r.Batches), r.Time), r.Floor)
	return append(b, r.Checkpoint[:]...)
}

func (g *network) verifyCertificate(c *certificate) error {
	if len(c.Votes) < g.quorum {
		return fmt.Errorf("a certificate has %d votes, and the quorum is %d", len(c.Votes), g.quorum)
	}
	term := c.View >> termViewBits
	members, err := g.members(term)
	if err != nil {
		return err
	}
	if known := g.handovers.known(); term < uint64(len(known)) && c.Result.Height > known[term].Certificate.Result.Height {
		return fmt.Errorf("the committee of term %d certifies height %d, past its seam", term, c.Result.Height)
	}
	type signed struct {
		text      hash
		operator  int
		signature string
	}
	text, voted := g.voteText(c.commit), make([]bool, g.n)
	sum := sha256.Sum256(text)
	for _, v := range c.Votes {
		if v.Operator < 0 || v.Operator >= g.n || voted[v.Operator] {
			return fmt.Errorf("a certificate has an unknown or repeated voter, %d", v.Operator)
		}
		voted[v.Operator] = true
		key := signed{sum, v.Operator, string(v.Signature)}
		if _, known := g.goodVotes.Load(key); known {
			continue
		}
		if !ed25519.Verify(members[v.Operator].Key[:], text, v.Signature) {
			return fmt.Errorf("operator %d's vote at height %d does not verify", v.Operator, c.Result.Height)
		}
		g.goodVotes.Store(key, true)
	}
	return nil
}

// cursor reads a frame. Past the end it gives zeros and remembers.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.short, c.rest = true, nil
		return make([]byte, min(n, txHeaderBytes+ed25519.SignatureSize))
	}
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) u8() byte    { return c.take(1)[0] }
func (c *cursor) u16() int    { return int(big.Uint16(c.take(2))) }
func (c *cursor) u64() uint64 { return big.Uint64(c.take(8)) }
func (c *cursor) hash() hash  { return hash(c.take(32)) }

// count reads the length of a list whose items have at least size bytes.
func (c *cursor) count(size int) int {
	n := int(big.Uint32(c.take(4)))
	if n*size > len(c.rest) {
		c.short = true
		return 0
	}
	return n
}

func (c *cursor) finish() error {
	if c.short || len(c.rest) > 0 {
		return errors.New("a frame does not have the documented layout")
	}
	return nil
}

func (c *cursor) certificate() *certificate {
	cert := &certificate{commit: commit{c.u64(), c.hash(), result{c.u64(), c.u64(), c.hash(), c.u64(), c.u64(), c.u64(), c.hash()}}}
	for range c.u8() {
		cert.Votes = append(cert.Votes, vote{int(c.u8()), c.take(ed25519.SignatureSize)})
	}
	return cert
}

func (c *cursor) entry() entry { return entry{c.u64(), c.u64(), c.u64(), c.hash(), c.hash()} }

func (c *cursor) proven() *proven {
	p := &proven{Entries: make([]entry, c.count(entryBytes))}
	for i := range p.Entries {
		p.Entries[i] = c.entry()
	}
	p.Proof = c.hashes()
	for range c.count(txHeaderBytes) {
		p.Transactions = append(p.Transactions, c.transaction())
	}
	return p
}

func (c *cursor) hashes() (list []hash) {
	for range c.count(32) {
		list = append(list, c.hash())
	}
	return list
}

func (c *cursor) transaction() []byte {
	size := txHeaderBytes + ed25519.SignatureSize
	if len(c.rest) >= txHeaderBytes {
		size += int(big.Uint32(c.rest[56:]))
	}
	return c.take(size)
}
