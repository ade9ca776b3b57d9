package socket

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"strings"
)

// crypto/tls makes every handshake, and serves every caller. A stream leaves it, and its 5 kB, only if both
// sequence numbers are certain:
//
//   - The client has sent exactly two protected records. Its Finished and its request have different keys,
//     so each had one, and the next is number 1.
//   - The last record that crypto/tls wrote opens under some number. The next follows that, so no nonce is used twice.
//
// Any other stream stays with crypto/tls.

const (
	// maxEarlierRecords is how many may come before the answer to a stream's request. Today a ticket does.
	maxEarlierRecords = 4
	// maxLastWrite is ample for that answer.
	maxLastWrite = 1 << 10
)

// takeover follows a caller's TLS. net/http reads on one goroutine at a time, and writes likewise.
type takeover struct {
	clientSecret, serverSecret []byte

	header    []byte // the start of the client's next record
	left      int    // bytes to come of the record in hand
	protected int    // records begun

	lastWrite []byte
}

// withTakeover returns a config that tells each connection's takeover its secrets.
func withTakeover(config *tls.Config) *tls.Config {
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if config.GetConfigForClient != nil {
			if chosen, err := config.GetConfigForClient(hello); chosen != nil || err != nil {
				return chosen, err
			}
		}
		own := config.Clone()
		own.KeyLogWriter = hello.Conn.(*transport).caller.takeover
		return own, nil
	}
	return outer
}

// Write takes a line of crypto/tls's key log.
func (t *takeover) Write(line []byte) (_ int, err error) {
	switch fields := strings.Fields(string(line)); fields[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		t.clientSecret, err = hex.DecodeString(fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		t.serverSecret, err = hex.DecodeString(fields[2])
	}
	return len(line), err
}

// noteRead counts the records in what crypto/tls is given.
func (t *takeover) noteRead(p []byte) {
	for len(p) > 0 && t.protected <= 2 {
		if t.left > 0 {
			skipped := min(t.left, len(p))
			t.left, p = t.left-skipped, p[skipped:]
			continue
		}
		if t.header, p = append(t.header, p[0]), p[1:]; len(t.header) == recordHeader {
			if t.header[0] == typeData {
				t.protected++
			}
			t.left, t.header = recordSize(t.header)-recordHeader, t.header[:0]
		}
	}
}

func (t *takeover) noteWrite(p []byte) {
	if t.lastWrite = nil; len(p) <= maxLastWrite {
		t.lastWrite = bytes.Clone(p)
	}
}

// takeOver moves a stream from crypto/tls to its own records, if it can. Nothing else may use it meanwhile.
// It returns any data that crypto/tls still held.
func (c *Conn) takeOver(t *takeover) (held []byte) {
	if c.tls.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 || t.clientSecret == nil || t.serverSecret == nil ||
		t.protected != 2 || t.left > 0 || len(t.header) > 0 || len(t.lastWrite) != recordSize(t.lastWrite) {
		return nil
	}
	held, err := io.ReadAll(c.tls)
	var in, out direction
	if !errors.Is(err, errNoMore) || c.transport.hasSealed.Load() || in.setSecret(t.clientSecret) != nil || out.setSecret(t.serverSecret) != nil {
		return held
	}
	for range maxEarlierRecords + 1 {
		if kind, _, err := out.open(nil, t.lastWrite); err == nil && kind == typeData {
			in.next = 1
			c.records.in, c.records.out, c.records.inUse, c.tls, c.transport = in, out, true, nil, nil
			break
		}
	}
	return held
}
