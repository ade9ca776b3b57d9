package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coder/websocket"
)

// Each operator has two doors. The first has the URL in the genesis, and at an odd operator it
// is the one in the core's process. So both kinds of door are played, apart and side by side.
const doorsEach = 2

// door is one of an operator's doors.
type door struct{ operator, number int }

// doorProcess is a door that runs apart from its core, and reaches it through a relay.
type doorProcess struct {
	*process
	core    string
	out, in *path
}

// stall is a time for which a door may have held frames that it had read from its core.
type stall struct {
	door
	interval
}

// stallLead is how long before a stall a door may have read a frame that it had yet to pass on.
const stallLead = 100 * time.Millisecond

// addDoors gives every operator its doors, on ports from port up.
func (c *cluster) addDoors(ctx context.Context, port int) error {
	c.doors = map[door]*doorProcess{}
	for i := range c.g.n {
		key, err := c.run(ctx, "keygen", c.file(i, "door.key"))
		if err := errors.Join(err, os.WriteFile(c.file(i, "doors.txt"), key, 0o600)); err != nil {
			return err
		}
		core := fmt.Sprint("127.0.0.1:", port+2*i)
		c.g.secondDoors = append(c.g.secondDoors, fmt.Sprint("http://127.0.0.1:", port+2*i+1))
		if c.flags[i] = []string{"--door-listen", core}; i%2 == 0 {
			c.flags[i] = append(c.flags[i], "--client-listen", "off")
		}
		for number := i % 2; number < doorsEach; number++ {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			d := &doorProcess{core: listener.Addr().String(), out: new(path), in: new(path)}
			c.doors[door{i, number}] = d
			go relay(ctx, listener, core, d.out, d.in)
		}
	}
	return nil
}

// doorsOf returns some operators' separate doors that have one of the numbers.
func (c *cluster) doorsOf(operators []int, numbers ...int) (doors []door) {
	for _, i := range operators {
		for _, number := range numbers {
			if d := (door{i, number}); c.doors[d] != nil {
				doors = append(doors, d)
			}
		}
	}
	return doors
}

func (c *cluster) startDoors(doors []door) {
	for _, d := range doors {
		c.doors[d].process = c.launch(d.operator, fmt.Sprint("door-", d.number, ".log"), "door", "--operator", c.g.Operators[d.operator].Name,
			"--core", c.doors[d].core, "--url", c.g.url(d))
	}
}

func (c *cluster) doorProcesses(doors []door) (processes []*process) {
	for _, d := range doors {
		processes = append(processes, c.doors[d].process)
	}
	return processes
}

// doorDeck hits one door at every operator, or all the doors of f. Neither may hold up the network.
var doorDeck = []episode{
	{"door-kill", func(p *player, ctx context.Context) {
		p.restartDoors(ctx, syscall.SIGKILL, p.doorVictims(), p.span(0, 3))
	}},
	{"door-stop", func(p *player, ctx context.Context) {
		p.restartDoors(ctx, syscall.SIGTERM, p.doorVictims(), p.span(0, 1))
	}},
	{"door-pause", func(p *player, ctx context.Context) { p.pauseDoors(ctx, p.doorVictims(), p.span(.3, 4)) }},
	{"door-cut-off", func(p *player, ctx context.Context) {
		doors, way := p.doorVictims(), p.dice.IntN(3)
		defer p.record.stalled(doors)()
		p.cutDoors(ctx, doors, p.span(1, 8), way != 0, way != 1)
	}},
	{"door-flood", func(p *player, ctx context.Context) { p.flood(ctx, p.dice.IntN(doorsEach), p.span(3, 4)) }},
	{"door-pause-and-empty-disk", func(p *player, ctx context.Context) {
		doors, length := p.doorsOf(p.all, 1), p.span(5.5, 7)
		var group sync.WaitGroup
		group.Go(func() { p.pauseDoors(ctx, doors, length) })
		sleep(ctx, p.span(0, 2))
		p.restart(ctx, syscall.SIGKILL, p.victims(), 0, pick(p.dice, p.wipe, p.restore))
		group.Wait()
	}},
}

func (p *player) doorVictims() []door {
	return pick(p.dice, p.doorsOf(p.all, 0), p.doorsOf(p.all, 1), p.doorsOf(p.all, 1), p.doorsOf(p.victims(), 0, 1))
}

func (p *player) restartDoors(ctx context.Context, signal syscall.Signal, doors []door, down time.Duration) {
	p.say("  doors %v %v for %v", signal, doors, down.Round(time.Millisecond))
	p.finish(signal, p.doorProcesses(doors))
	p.record.rewatches.Add(1)
	sleep(ctx, down)
	p.startDoors(doors)
}

func (p *player) pauseDoors(ctx context.Context, doors []door, length time.Duration) {
	p.say("  doors paused %v for %v", doors, length.Round(time.Millisecond))
	defer p.record.stalled(doors)()
	signalAll(syscall.SIGSTOP, p.doorProcesses(doors))
	sleep(ctx, length)
	signalAll(syscall.SIGCONT, p.doorProcesses(doors))
}

func (p *player) cutDoors(ctx context.Context, doors []door, length time.Duration, outward, inward bool) {
	p.say("  doors cut %v for %v (out %v, in %v)", doors, length.Round(time.Millisecond), outward, inward)
	set := func(on bool) {
		for _, d := range doors {
			p.doors[d].out.held.Store(on && outward)
			p.doors[d].in.held.Store(on && inward)
		}
	}
	set(true)
	sleep(ctx, length)
	set(false)
}

// stalled notes that doors are stalled from now until the function that it returns is called.
// The witness asks again for its receipts, as a client that leaves a door does.
func (r *record) stalled(doors []door) (over func()) {
	if len(doors) == 0 {
		return func() {}
	}
	var first int
	r.with(func() {
		first = len(r.stalls)
		for _, d := range doors {
			r.stalls = append(r.stalls, stall{d, interval{time.Now().Add(-stallLead), time.Now().Add(time.Hour)}})
		}
	})
	r.rewatches.Add(1)
	return func() {
		r.with(func() {
			for i := range doors {
				r.stalls[first+i].to = time.Now()
			}
		})
	}
}

// stallEnd returns when the last stall that a door had between two moments ended, or the zero time.
func (r *record) stallEnd(d door, from, to time.Time) (end time.Time) {
	for _, s := range r.stalls {
		if s.door == d && s.from.Before(to) && s.to.After(from) {
			end = s.to
		}
	}
	return end
}

// listsItsDoors requires that a door is ready, and names all its operator's doors and no other.
func (g *network) listsItsDoors(ctx context.Context, d door) error {
	var list struct{ Doors []string }
	if err := errors.Join(call(ctx, g.url(d)+"/health/ready", nil, new(any)), call(ctx, g.url(d)+"/v1/doors", nil, &list)); err != nil {
		return err
	}
	if !g.areDoorsOf(d.operator, list.Doors) {
		return fmt.Errorf("door %d lists %v", d.number, list.Doors)
	}
	return nil
}

func (g *network) areDoorsOf(operator int, urls []string) bool {
	return len(urls) == doorsEach && slices.Contains(urls, g.url(door{operator, 0})) && slices.Contains(urls, g.url(door{operator, 1}))
}

// flood has a stranger, at another loopback address, send forgeries, repeats, watches and probes
// to one door of every operator. It excuses nothing: the witness's own clients must not notice.
func (p *player) flood(ctx context.Context, number int, length time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	t, d := &traffic{record: p.record}, dice(p.dice.Uint64(), 0)
	t.keys = []ed25519.PrivateKey{ed25519.NewKeyFromSeed(noise(d, ed25519.SeedSize))}
	repeats, forgeries := t.many(d, "flood", 64), t.many(d, "flood", 64)
	for _, tx := range forgeries {
		tx.body[txHeaderBytes-12]++ // in the nonce
	}
	watch := big.AppendUint32([]byte{kindWatch}, uint32(len(repeats)))
	for _, tx := range repeats {
		watch = append(watch, tx.id[:]...)
	}
	stranger := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext}}}
	var frames atomic.Int64
	var group sync.WaitGroup
	for operator := range p.g.n {
		for _, frame := range [][]byte{submitFrame(0, forgeries...), submitFrame(flagReceipts, repeats...), watch, probeFrame} {
			group.Go(func() {
				for sleep(ctx, 5*time.Millisecond) {
					socket, _, err := websocket.Dial(ctx, p.g.url(door{operator, number})+"/v1/stream?quiet=1", stranger) //nolint:bodyclose // the library closes it
					if err != nil {
						continue
					}
					for sent := 1; socket.Write(ctx, websocket.MessageBinary, frame) == nil; sent++ {
						if frames.Add(1); sent%4 == 0 {
							sleep(ctx, 2*time.Millisecond)
						}
					}
					_ = socket.CloseNow()
				}
			})
		}
	}
	group.Wait()
	if p.say("  flooded door %d with %d frames", number, frames.Load()); frames.Load() == 0 {
		p.must(errors.New("no flood could be sent from 127.0.0.2"))
	}
}
