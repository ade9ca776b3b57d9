package follower

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"go.uber.org/goleak"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// running is a follower, and a client that uses only it.
type running struct {
	url    string
	client *client.Client
	stop   func() error
}

func start(t testing.TB, config Config) *running {
	config.Listener, config.DataDir = doortest.Listen(t), "data"
	if config.FS == nil {
		config.FS = disk.NewMemory(1)
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, config) }()
	r := &running{url: "http://" + config.Listener.Addr().String()}
	var err error
	if r.client, err = client.New(client.Config{Genesis: config.Genesis, Relays: []string{r.url}}); err != nil {
		t.Fatal(err)
	}
	r.stop = sync.OnceValue(func() error {
		r.client.Close()
		cancel()
		return <-ended
	})
	t.Cleanup(func() { _ = r.stop() })
	return r
}

func (r *running) awaitReady(t testing.TB) {
	doortest.Eventually(t, "the follower is ready", func() bool { return r.client.Status()[0].Head.Ready })
}

// ask makes an HTTP call, decodes its answer, and returns the answer's header.
func (r *running) ask(t *testing.T, method, path, body string, answer any) http.Header {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, r.url+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(answer); err != nil {
		t.Fatal(err)
	}
	return response.Header
}

// call makes an HTTP call, and returns the code of its failure, or zero.
func (r *running) call(t *testing.T, method, path, body string) protocol.Code {
	t.Helper()
	var answer struct{ Error protocol.Error }
	r.ask(t, method, path, body, &answer)
	return answer.Error.Code
}

// settled repeats a call for as long as the follower says that it is behind, as it may on a busy machine.
func (r *running) settled(t *testing.T, method, path, body string) (code protocol.Code) {
	t.Helper()
	doortest.Eventually(t, "the follower is in step", func() bool {
		code = r.call(t, method, path, body)
		return code != protocol.CodeBehind
	})
	return code
}

func (r *running) mustStop(t *testing.T) {
	t.Helper()
	if err := r.stop(); err != nil {
		t.Fatal(err)
	}
}

var errEnough = errors.New("enough")

// expectFeed checks that the follower serves txs from a position on.
func (r *running) expectFeed(t *testing.T, from uint64, txs []protocol.Tx) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var got []protocol.Tx
	err := r.client.Follow(ctx, from, func(page *protocol.Proven) error {
		if got = append(got, page.Txs...); len(got) >= len(txs) {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || !slices.EqualFunc(got, txs, slices.Equal) {
		t.Fatalf("read %d of %d transactions: %v", len(got), len(txs), err)
	}
}

func seal(network *doortest.Sequencer, count int) (txs []protocol.Tx) {
	for i := range uint64(count) {
		txs = append(txs, network.Sign(network.Archive.Size()+i, 1000))
	}
	network.Seal(txs...)
	return txs
}

func TestAChainOfFollowersServesFeedReceiptsAndForwarding(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := seal(network, 1000)
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	second.awaitReady(t)
	second.expectFeed(t, 0, txs)
	if receipt, err := second.client.Receipt(t.Context(), network.ID(txs[700])); err != nil || receipt.Entry.Position != 700 {
		t.Fatalf("receipt %v: %v", receipt, err)
	}
	tx := network.Sign(5000, 8)
	for range 2 {
		if receipt, err := second.client.Submit(t.Context(), tx); err != nil || receipt.Entry.Position != 1000 {
			t.Fatalf("receipt %v: %v", receipt, err)
		}
	}
	if err := errors.Join(second.stop(), first.stop()); err != nil {
		t.Fatal(err)
	}
}

func TestAChainOfFollowersPassesOnBlocksThatAddNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	seal(network, 10)
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	second.awaitReady(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	next, later := uint64(0), network.Archive.Head().Result.Height+5
	err := second.client.FollowSettled(ctx, 0, func(page *protocol.Proven) error {
		next = page.End()
		return nil
	}, func(c *protocol.Certificate) error {
		if c.Result.Size != next {
			t.Errorf("a certificate of size %d came at position %d", c.Result.Size, next)
		}
		if c.Result.Height < later {
			return nil
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
}

func TestAFollowersReceiptNamesItsBlock(t *testing.T) {
	network := doortest.Start(t, nil)
	var txs []protocol.Tx
	for _, count := range []int{1, 3, 600, 1, 1, 70} {
		txs = append(txs, seal(network, count)...)
	}
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	first.expectFeed(t, 0, txs)
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	second.expectFeed(t, 0, txs)
	for _, position := range []int{0, 1, 3, 4, 300, 603, 604, 605, 606, 675} {
		id := network.ID(txs[position])
		want, err := network.Archive.Receipt(id)
		if err != nil {
			t.Fatal(err)
		}
		got, err := second.client.Receipt(t.Context(), id)
		if err != nil {
			t.Fatal(err)
		}
		if got.Certificate.Result != want.Certificate.Result {
			t.Errorf("position %d is in block %d, and its receipt names block %d", position, want.Certificate.Result.Height, got.Certificate.Result.Height)
		}
	}
}

// refuser gives every transaction a refusal that a follower has no cause to give by itself.
type refuser struct{ desk.Backend }

func (refuser) Draft(frames []desk.Frame) desk.Draft {
	for _, frame := range frames {
		for _, item := range frame.Items {
			frame.Client.Refuse([]protocol.Refusal{{ID: item.ID, Code: protocol.CodeRateLimited}})
		}
	}
	return nil
}

func TestTheOperatorsRefusalsArePassedBack(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = refuser{c.Backend} })
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(network.Sign(1, 8))); code != protocol.CodeRateLimited {
		t.Fatalf("got %v", code)
	}
}

func TestWhatHasExpiredByTheOperatorsClockIsRefused(t *testing.T) {
	network := doortest.Start(t, nil)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	f.awaitReady(t)
	tx := network.Sign(1, 8)
	// The feed's time steps with the clock. Until the next block, the operators would otherwise admit to 25 s of lag.
	network.SetState(desk.State{Clock: 25 * protocol.Second, Final: network.State().Clock + 25*protocol.Second})
	if _, err := f.client.Submit(t.Context(), tx); protocol.CodeOf(err) != protocol.CodeExpired {
		t.Fatalf("got %v", err)
	}
}

func TestItResumesAfterLosingPower(t *testing.T) {
	network := doortest.Start(t, nil)
	memory := disk.NewMemory(7)
	var txs []protocol.Tx
	for round := range 4 {
		txs = append(txs, seal(network, 600)...)
		f := start(t, Config{Genesis: network.Genesis, FS: memory})
		f.expectFeed(t, 0, txs)
		time.Sleep(time.Duration(round) * syncInterval / 2)
		memory.Crash()
		_ = f.stop()
	}
}

func TestItRefusesTheDataOfAnotherNetwork(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	f := start(t, Config{Genesis: network.Genesis, FS: memory})
	f.expectFeed(t, 0, seal(network, 10))
	f.mustStop(t)
	draft := *network.Genesis
	draft.Name = "another"
	other, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err = Run(ctx, Config{Genesis: other, FS: memory, DataDir: "data", Listener: doortest.Listen(t)})
	if err == nil || !strings.Contains(err.Error(), "another network") {
		t.Fatalf("got %v", err)
	}
}

func TestItFetchesDamagedHandoversAgain(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	first := network.Genesis.Keeping(nil)
	f, txs := start(t, Config{Genesis: first.Keeping(nil), FS: memory}), seal(network, 10)
	network.Rotate()
	txs = append(txs, seal(network, 10)...)
	f.expectFeed(t, 0, txs)
	f.mustStop(t)
	memory.Corrupt("data/"+committees.File, 0)
	f = start(t, Config{Genesis: first, FS: memory})
	f.expectFeed(t, 0, append(txs, seal(network, 10)...))
}

func TestItLeavesAnOperatorsDataAlone(t *testing.T) {
	network, dir := doortest.Start(t, nil), t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, wal.OwnerFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := Run(ctx, Config{Genesis: network.Genesis, DataDir: dir, Listener: doortest.Listen(t)})
	if files, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), "operator's data") || len(files) != 1 {
		t.Fatalf("got %v, and left %v", err, files)
	}
}

// BenchmarkCrowd serves 200 readers at 10,000 transactions a second. An operation
// is one 10 ms block. It reports how long the last reader waited for a block.
func BenchmarkCrowd(b *testing.B) {
	const readers, perBlock = 200, 100
	network := doortest.Start(b, nil)
	f := start(b, Config{Genesis: network.Genesis})
	doortest.Eventually(b, "the follower is ready", func() bool { network.Seal(); return f.client.Status()[0].Head.Ready })
	txs := make([]protocol.Tx, b.N*perBlock)
	for i := range txs {
		txs[i] = network.SignUntil(uint64(i), 100, network.State().Clock+25*protocol.Second)
	}
	var crowd sync.WaitGroup
	arrivals := make([][]time.Time, readers)
	for reader := range readers {
		socket, _, err := websocket.Dial(b.Context(), f.url+protocol.StreamPath, nil) //nolint:bodyclose // The library closes it.
		if err != nil || socket.Write(b.Context(), websocket.MessageBinary, (&protocol.Follow{}).AppendFrame(nil)) != nil {
			b.Fatal("cannot follow", err)
		}
		crowd.Go(func() { arrivals[reader] = timePages(b, socket, b.N) })
	}
	b.ResetTimer()
	var sealed []time.Time
	ticks := time.Tick(10 * time.Millisecond)
	for block := range slices.Chunk(txs, perBlock) {
		<-ticks
		sealed = append(sealed, time.Now())
		network.Seal(block...)
	}
	crowd.Wait()
	waits := make([]time.Duration, b.N)
	for _, times := range arrivals {
		for block, at := range times {
			waits[block] = max(waits[block], at.Sub(sealed[block]))
		}
	}
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
}

func timePages(b *testing.B, socket *websocket.Conn, count int) (times []time.Time) {
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(protocol.MaxServerFrame)
	for buffer := make([]byte, 64<<10); len(times) < count; {
		_, message, err := socket.Reader(context.Background())
		if err != nil {
			b.Error(err)
			return times
		}
		if n, _ := io.ReadFull(message, buffer); n > 0 && protocol.FrameKind(buffer[0]) == protocol.KindPage {
			times = append(times, time.Now())
		}
	}
	return times
}
