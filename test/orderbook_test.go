package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/client"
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
