//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater/protocol"
)

// foreignOrder is all that the traders in testdata send.
const foreignOrder = "FX buy 1 at 100"

// beginForeign starts those of them that were built. Each trades, and reads its own account's selection.
func (t *traders) beginForeign() {
	for _, program := range []string{"trader-c", "trader-rust"} {
		if _, err := os.Stat(filepath.Join(*bin, program)); err != nil {
			fmt.Println("not run:", program)
			continue
		}
		key := protocol.GenerateKey()
		p := &process{name: program, folder: *bin, program: program, args: []string{string(t.genesis), string(pemOf(key)), t.ample(key.Public()).String(), t.followers[0].url}}
		t.record.with(func() { t.record.feeds[program] = &reading{Account: key.Public()} })
		p.start()
		t.foreign = append(t.foreign, p)
	}
}

func (t *traders) finishForeign() {
	for _, p := range t.foreign {
		p.write("stop", nil)
	}
	sum := crc32.ChecksumIEEE([]byte(foreignOrder))
	for _, p := range t.foreign {
		select {
		case <-p.ended:
		case <-time.After(time.Minute):
			t.record.fail("each call ends once", "%s still waits", p.name)
			p.end(syscall.SIGKILL)
		}
		t.record.with(func() {
			read := t.record.feeds[p.name]
			for line := range strings.Lines(p.read("out")) {
				var word string
				var nonce, position uint64
				get(fmt.Sscan(line, &word, &nonce, &position))
				switch word {
				case "item":
					read.Items = append(read.Items, item{name: name{read.Account, nonce}, Position: position, Sum: sum})
				case "next":
					read.Next = position
				default:
					t.record.Calls = append(t.record.Calls, &call{name: name{read.Account, nonce}, Trader: p.name, Chained: true, Sum: sum, Outcomes: 1, Outcome: word, Position: position})
				}
			}
		})
	}
}
