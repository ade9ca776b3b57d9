//go:build linux

// Longlink measures how late a steady sender's frames arrive over one link, by each of several
// transports. Run it at both ends with the same flags, first with -listen and then with -to.
// The listening end prints the result. journal/long-links.md has what it found.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"
)

const (
	// The sender starts at 3/8 of its rate, as before a burst. The seconds after the step are judged apart.
	calm, settling = 5 * time.Second, 3 * time.Second
	// patience is how long after the last frame was due the receiver gives up.
	patience = 4 * time.Second
	// A frame begins with its number and its length.
	headerSize = 8
)

type trial struct {
	way         string
	rate        int
	gap, steady time.Duration
}

func main() {
	var t trial
	flag.StringVar(&t.way, "way", "tidewater", "tidewater, datagrams, or a `controller` with an optional count of connections, such as cubic or bbr:4; also renewed, bulk, bound")
	flag.IntVar(&t.rate, "rate", 5_000_000, "bytes a second")
	flag.DurationVar(&t.gap, "gap", time.Millisecond, "between frames")
	flag.DurationVar(&t.steady, "for", 30*time.Second, "how long the steady rate is judged")
	listen, to := flag.String("listen", "", "receive at this `address`"), flag.String("to", "", "send to this `address`")
	flag.Parse()
	send, receive := t.sendStreams, t.receiveStreams
	if t.way == "datagrams" {
		send, receive = t.sendDatagrams, t.receiveDatagrams
	}
	var err error
	switch {
	case t.gap <= 0 || t.steady < t.gap || t.size(0) < headerSize:
		err = errors.New("-rate, -gap and -for leave no frame to judge")
	case *to != "":
		err = send(*to)
	case *listen != "":
		arrived := make([]time.Time, t.frames())
		if err = receive(*listen, arrived); err == nil {
			fmt.Println(t.judge(arrived))
		}
	default:
		err = errors.New("give -listen or -to")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (t trial) length() time.Duration       { return calm + settling + t.steady }
func (t trial) frames() int                 { return int(t.length() / t.gap) }
func (t trial) due(frame int) time.Duration { return time.Duration(frame) * t.gap }

func (t trial) size(frame int) int {
	size := int(float64(t.rate) * t.gap.Seconds())
	if t.due(frame) < calm {
		return size * 3 / 8
	}
	return size
}

// play makes each frame when it is due.
func (t trial) play(send func(number int, frame []byte)) {
	began := time.Now()
	for i := range t.frames() {
		time.Sleep(t.due(i) - time.Since(began))
		frame := make([]byte, t.size(i))
		binary.BigEndian.PutUint32(frame, uint32(i))
		binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)))
		send(i, frame)
	}
}

// judge measures lateness against the promptest frame, so the two clocks need not agree.
// A frame counts once all before it have come, and one that never came is an hour late.
func (t trial) judge(arrived []time.Time) string {
	late, usable := make([]time.Duration, len(arrived)), time.Duration(0)
	for i, at := range arrived {
		if at.IsZero() {
			at = arrived[0].Add(t.length() + time.Hour)
		}
		usable = max(usable, at.Sub(arrived[0]))
		late[i] = usable - t.due(i)
	}
	least, step, steady := slices.Min(late), late[calm/t.gap:(calm+settling)/t.gap+1], late[(calm+settling)/t.gap:]
	ms := func(d time.Duration) float64 { return (d - least).Seconds() * 1000 }
	worst, last := ms(slices.Max(step)), ms(late[len(late)-1])
	slices.Sort(steady)
	return fmt.Sprintf("%-10s %8d B/s  late, ms: p10 %.1f p50 %.1f p90 %.0f p99 %.0f max %.0f step %.0f last %.0f", t.way, t.rate,
		ms(steady[len(steady)/10]), ms(steady[len(steady)/2]), ms(steady[len(steady)*9/10]), ms(steady[len(steady)*99/100]), ms(steady[len(steady)-1]), worst, last)
}
