package socket

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
)

func oldClientTLS() *tls.Config {
	config := clientTLS()
	config.MaxVersion = tls.VersionTLS12
	return config
}

func directionOf(secret []byte, next uint64) *direction {
	d := new(direction)
	if err := d.setSecret(secret); err != nil {
		panic(err)
	}
	d.next = next
	return d
}

// The secret and the record are the client's application data in section 3 of RFC 8448.
func TestARecordMatchesThePublishedTrace(t *testing.T) {
	secret := must(hex.DecodeString("9e40646ce79a7f9dc05af8889bce6552875afa0b06df0087f792ebb7c17504a5"))
	data := make([]byte, 50)
	for i := range data {
		data[i] = byte(i)
	}
	want := "1703030043a23f7054b62c94d0affafe8228ba55cbefacea42f914aa66bcab3f2b9819a8a5b46b395bd54a9a20441e2b62974e1f5a6292a2977014bd1e3deae63aeebb21694915e4"
	if got := hex.EncodeToString(directionOf(secret, 0).seal(nil, typeData, data)); got != want {
		t.Errorf("the record is %s", got)
	}
}

func TestOnlyAStreamWithCertainNumbersLeavesTheLibrary(t *testing.T) {
	f := serve(t, kind{secure: true}, Config{})
	resuming := clientTLS()
	resuming.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for _, c := range []struct {
		name           string
		config         *tls.Config
		before, asking string // the request comes in two writes
		leaves         bool
	}{
		{"usual", resuming, "", upgradeRequest, true},
		{"resumed", resuming, "", upgradeRequest, true},
		{"TLS 1.2", oldClientTLS(), "", upgradeRequest, false},
		{"a request in two records", clientTLS(), upgradeRequest[:9], upgradeRequest[9:], false},
	} {
		conn := tls.Client(f.connect(1), c.config)
		must(io.WriteString(conn, c.before))
		request(conn, c.asking)
		checkEcho(t, conn)
		if leaves := receive(t, f.peers).records.inUse; leaves != c.leaves || conn.ConnectionState().DidResume != (c.name == "resumed") {
			t.Errorf("%s: it left: %t, and resumed: %t", c.name, leaves, conn.ConnectionState().DidResume)
		}
	}
}

func TestMessagesInTheRequestsRecordSurviveTheTakeover(t *testing.T) {
	f := serve(t, kind{secure: true}, Config{})
	config := clientTLS()
	config.DynamicRecordSizingDisabled = true
	conn, long := tls.Client(f.connect(1), config), strings.Repeat("x", 10_000) // more than net/http reads at once
	request(conn, upgradeRequest+string(message(long)))
	expect(t, conn, ws.OpBinary, long)
	if checkEcho(t, conn); !receive(t, f.peers).records.inUse {
		t.Error("the stream stayed with crypto/tls")
	}
}

// forge opens a stream that crypto/tls reads, and whose records the test makes.
func (f *fixture) forge() (read, write net.Conn, out *direction, p *peer) {
	config, secrets := clientTLS(), new(takeover)
	config.KeyLogWriter = secrets
	write = f.connect(1)
	read, p = f.rawOver(tls.Client(write, config))
	return read, write, directionOf(secrets.clientSecret, 1), p
}

func TestKeysChangeBothWaysAndPaddingIsDropped(t *testing.T) {
	read, write, out, p := serve(t, kind{secure: true}, Config{}).forge()
	first := p.records.out.secret
	for _, asks := range []string{"\x00", "\x01", "\x01"} {
		wire := out.seal(nil, typeHandshake, []byte(keyUpdate+asks))
		if err := out.update(); err != nil {
			t.Fatal(err)
		}
		wire = out.seal(wire, typeData, nil)
		must(write.Write(out.seal(wire, 0, append(message("echo"), typeData, 0, 0))))
		expect(t, read, ws.OpBinary, "echo")
		p.mu.Lock()
		if changed := !bytes.Equal(p.records.out.secret, first); changed != (asks == "\x01") {
			t.Errorf("after a KeyUpdate with %q, the server's key changed: %t", asks, changed)
		}
		first = p.records.out.secret
		p.mu.Unlock()
	}
}

func TestABadRecordEndsItsStreamUnread(t *testing.T) {
	f, echo := serve(t, kind{secure: true}, Config{}), message("echo")
	for name, wire := range map[string]func(*direction) []byte{
		"changed":      func(d *direction) []byte { b := d.seal(nil, typeData, echo); b[7]++; return b },
		"replayed":     func(d *direction) []byte { d.next--; return d.seal(nil, typeData, echo) },
		"after a gap":  func(d *direction) []byte { d.next++; return d.seal(nil, typeData, echo) },
		"in the clear": func(*direction) []byte { return []byte{typeAlert, 3, 3, 0, 2, 1, 0} },
		"empty":        func(*direction) []byte { return []byte{typeData, 3, 3, 0, 0} },
		"all padding":  func(d *direction) []byte { return d.seal(nil, 0, []byte{0}) },
		"too long":     func(d *direction) []byte { return d.seal(nil, typeData, make([]byte, maxPlain+1)) },
		"far too long": func(*direction) []byte { return []byte{typeData, 3, 3, 255, 255} },
		"a ticket":     func(d *direction) []byte { return d.seal(nil, typeHandshake, []byte{4, 0, 0, 0}) },
	} {
		read, write, out, p := f.forge()
		must(write.Write(wire(out)))
		if _, err := read.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad record MAC") || !errors.Is(receive(t, p.closed), errBadRecord) {
			t.Errorf("%s: the client read %v", name, err)
		}
	}
}

func TestRecordsWithNoDataAreBounded(t *testing.T) {
	read, write, out, p := serve(t, kind{secure: true}, Config{}).forge()
	idle := func(count int) (wire []byte) {
		for range count {
			wire = out.seal(wire, typeData, nil)
		}
		return wire
	}
	must(write.Write(out.seal(idle(maxIdleRecords), typeData, message("echo"))))
	expect(t, read, ws.OpBinary, "echo")
	must(write.Write(idle(maxIdleRecords + 1)))
	if err := receive(t, p.closed); !errors.Is(err, errUndigested) {
		t.Errorf("the cause is %v", err)
	}
}

func TestAnUnfinishedRecordIsChargedUntilItEnds(t *testing.T) {
	read, write, out, p := serve(t, kind{secure: true}, Config{}).forge()
	wire := out.seal(nil, typeData, message(strings.Repeat("x", 10_000)))
	must(write.Write(wire[:9000]))
	eventually(t, "it is charged", func() bool { return p.unfinishedHeld.Load() >= 9000 })
	must(write.Write(wire[9000:]))
	readFrame(t, read)
	eventually(t, "the charge is lifted", func() bool { return p.unfinishedHeld.Load() == 0 })
}

// However the wire is cut up or damaged, what comes out is the start of what went in, and all of it if nothing was damaged.
func FuzzRecords(f *testing.F) {
	f.Add(uint16(40_000), uint16(1), uint16(0), byte(0))
	f.Add(uint16(20_000), uint16(7001), uint16(16_409), byte(1))
	f.Add(uint16(3), uint16(4), uint16(3), byte(0x40))
	f.Fuzz(func(t *testing.T, size, cut, at uint16, damage byte) {
		secret, data := make([]byte, 32), noise(1, int(size)+1)
		sender, receiver := &records{out: *directionOf(secret, 0)}, &records{in: *directionOf(secret, 0)}
		sender.owesUpdate.Store(true)
		wire := must(sender.write(nil, data))
		wire[int(at)%len(wire)] ^= damage
		var got []byte
		var err error
		room, spare := make([]byte, maxSealed), new(scratch)
		for piece := range slices.Chunk(wire, int(cut)+1) {
			for len(piece) > 0 && err == nil {
				var part []byte
				part, piece, err = receiver.read(piece, room, spare)
				got = append(got, part...)
			}
		}
		if !bytes.HasPrefix(data, got) || (len(got) == len(data)) != (damage == 0) {
			t.Errorf("%d bytes of %d came out, and %v", len(got), len(data), err)
		}
	})
}
