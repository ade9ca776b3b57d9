package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/client"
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
	last, err := c.Submit(within(t), sign(t, c, 1<<20, "the end"))
	must(t, err)

	events := func(dir string) (text string) {
		eventually(t, "the book has read everything", func() bool {
			content, _ := os.ReadFile(filepath.Join(n.dir, dir, "events.log"))
			text = string(content)
			return strings.Contains(text, fmt.Sprintf("\n%d ", last.Entry.Position)) && strings.HasSuffix(text, "\n")
		})
		return text
	}
	if steady, killed := events("steady"), events("killed"); steady != killed || !strings.Contains(steady, "trade") {
		t.Errorf("a book that ran on logged\n%s\nand one that was killed\n%s", steady, killed)
	}
}
