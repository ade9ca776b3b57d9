package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"golang.org/x/text/encoding/unicode"

	"tidewater/client"
	"tidewater/executor"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func TestOrderBookSurvivesKills(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	program := filepath.Join(binDir, "orderbook")
	startBackground(t, n.dir, program, "-dir", "steady")

	random := rand.New(rand.NewPCG(1, 1))
	const rounds, each = 10, 50
	for round := range rounds {
		doomed := startBackground(t, n.dir, program, "-dir", "killed")
		var batch client.Batch
		for i := range each {
			nonce := round*each + i
			order := fmt.Sprintf("%s %d at %d", []string{"buy", "sell"}[random.IntN(2)], 1+random.IntN(9), 95+random.IntN(10))
			if i%5 == 4 {
				order = fmt.Sprint("cancel ", random.IntN(nonce))
			}
			batch.Txs = append(batch.Txs, sign(t, c, uint64(nonce), order))
		}
		must(t, c.Send(batch))
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		doomed.kill()
	}
	startBackground(t, n.dir, program, "-dir", "killed")
	eventually(t, "all is ordered", func() bool { return c.Pending() == 0 })
	var last *protocol.Receipt
	nonce, due := uint64(1<<20), protocol.Stamp(0)
	eventually(t, "no taker waits", func() bool {
		var err error
		nonce++
		last, err = c.Submit(within(t), sign(t, c, nonce, "the end"))
		must(t, err)
		due = cmp.Or(due, last.Entry.Time+200*protocol.Millisecond)
		return last.Entry.Settled() >= due
	})
	startBackground(t, n.dir, program, "-dir", "replayed")

	events := func(dir string) (text string) {
		eventually(t, "the book has read everything", func() bool {
			content, _ := os.ReadFile(filepath.Join(n.dir, dir, "events.log"))
			text = string(content)
			return strings.Contains(text, fmt.Sprintf("\n%d ", last.Entry.Position)) && strings.HasSuffix(text, "\n")
		})
		return text
	}
	for _, name := range []string{"killed", "replayed"} {
		if steady, other := events("steady"), events(name); steady != other || !strings.Contains(steady, "trade") {
			t.Errorf("a book that ran on logged\n%s\nand one that was %s\n%s", steady, name, other)
		}
	}
}

func TestATakerTradesOnAnIdleNetwork(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	startBackground(t, n.dir, filepath.Join(binDir, "orderbook"), "-dir", "book")
	must(t, c.Send(client.Batch{Txs: []protocol.Tx{sign(t, c, 1, "sell 1 at 9"), sign(t, c, 2, "buy 1 at 9")}}))
	eventually(t, "it trades", func() bool {
		content, _ := os.ReadFile(filepath.Join(n.dir, "book", "events.log"))
		return strings.Contains(string(content), "1 trade 1 at 9")
	})
}

func TestTheManualsVenueTradesAndStreams(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	manual, err := os.ReadFile("../docs/venue.md")
	must(t, err)
	source, program := filepath.Join(n.dir, "shop.go"), filepath.Join(n.dir, "shop")
	must(t, os.WriteFile(source, regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(manual)[1], 0o644))
	if output, err := exec.Command("go", "build", "-o", program, source).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	port, err := localnet.FreePorts(1)
	must(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	startBackground(t, n.dir, program, localnet.GenesisPath(n.dir), "shop-data", address)

	var owner protocol.PublicKey
	for nonce, payload := range []string{"offer 7", "offer 8", "cancel 1", "junk", "take 1", "take 0"} {
		tx := sign(t, c, uint64(nonce), payload)
		_, err := c.Submit(within(t), tx)
		must(t, err)
		owner = tx.Call().Account
	}
	var socket *websocket.Conn
	eventually(t, "the venue listens", func() bool {
		socket, _, err = websocket.Dial(within(t), fmt.Sprintf("ws://%s/events?owner=%v&from=0", address, owner), nil) //nolint:bodyclose // Dial closes it
		return err == nil
	})
	defer socket.CloseNow() //nolint:errcheck // nothing is left to send
	var events []string
	for ctx := within(t); len(events) < 6; {
		var message executor.Message[string]
		must(t, wsjson.Read(ctx, socket, &message))
		for _, e := range message.Events {
			events = append(events, fmt.Sprint(e.Position, " ", e.Event))
		}
	}
	if got := strings.Join(events, "|"); got != "0 offered|1 offered|3 rejected: not an order|4 too late|5 sold at 7|5 bought at 7" {
		t.Errorf("the events are %s", got)
	}
}

func TestTheDemoPrintsFills(t *testing.T) {
	output, err := exec.Command("go", "run", "-buildvcs=false", "tidewater/examples/orderbook/demo", "-fills", "2").CombinedOutput()
	if err != nil || strings.Count(string(output), "\nfill: ") != 2 {
		t.Errorf("%v: %s", err, output)
	}
}

func TestTheBookReadsAGenesisInUTF16AndNamesRefusedAddresses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only there does it reserve addresses")
	}
	n := startNetwork(t)
	text, err := os.ReadFile(localnet.GenesisPath(n.dir))
	must(t, err)
	text, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(n.dir, "wide.json"), text, 0o644))
	book := exec.CommandContext(within(t), "sh", "-c", `ulimit -v 8000000 && exec "$0" -genesis wide.json`, filepath.Join(binDir, "orderbook"))
	book.Dir = n.dir
	if output, err := book.CombinedOutput(); err == nil || !strings.Contains(string(output), "MiB of addresses") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestCopiesOfTheBookStopAtOnePosition(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	program := filepath.Join(binDir, "orderbook")
	live := startBackground(t, n.dir, program, "-dir", "live", "-stop-at", "3")
	for nonce, payload := range []string{"sell 1 at 9", "buy 2 at 9", "sell 1 at 9", "buy 1 at 1", "buy 1 at 2"} {
		_, err := c.Submit(within(t), sign(t, c, uint64(nonce), payload))
		must(t, err)
	}
	var saved []string
	for _, book := range []*background{live, startBackground(t, n.dir, program, "-dir", "replay", "-stop-at", "3")} {
		eventually(t, "the book has stopped", func() bool { return strings.Contains(book.output(), "Stopped at position 3") })
		must(t, book.Wait())
		all := regexp.MustCompile(`Saved: .*`).FindAllString(book.output(), -1)
		saved = append(saved, all[len(all)-1])
	}
	if saved[0] != saved[1] || !strings.Contains(saved[0], "position 3 ") {
		t.Errorf("they end with %q", saved)
	}
}
