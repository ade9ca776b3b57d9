package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/rs/cors"

	"tidewater/evm/rollup"
	"tidewater/internal/net/budget"
)

const (
	maxRequestBytes            = 8 * rollup.MaxTxSize
	maxBatch, maxResponseBytes = 1000, 25 << 20
)

// Handler serves JSON-RPC over HTTP and WebSocket. It holds no user's key, so pages of any origin may call it.
func (g *Gateway) Handler() (http.Handler, error) {
	server := rpc.NewServer()
	server.SetBatchLimits(1, 0) // see batch.serve
	server.SetHTTPBodyLimit(maxRequestBytes)
	server.SetWebsocketReadLimit(maxRequestBytes)
	err := errors.Join(
		server.RegisterName("eth", transactionAPI{g}), server.RegisterName("eth", stateAPI{g}), server.RegisterName("eth", blockAPI{g.view}),
		server.RegisterName("eth", newLogAPI(g.view)), server.RegisterName("net", netAPI{g.chain}), server.RegisterName("tidewater", statusAPI{g}),
		server.RegisterName("eth", callAPI{g}), server.RegisterName("web3", web3API{}))
	plain := cors.AllowAll().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.servePost(server, w, r) }))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(context.WithValue(r.Context(), sourceKey{}, budget.Source(budget.AddressOf(r))))
		if strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
			g.serveSocket(server, w, r)
		} else {
			plain.ServeHTTP(w, r)
		}
	}), err
}

type netAPI struct{ chain *rollup.Chain }

func (a netAPI) Version() string       { return a.chain.Config().ChainID.String() }
func (netAPI) Listening() bool         { return true }
func (netAPI) PeerCount() hexutil.Uint { return 0 }

type web3API struct{}

func (web3API) ClientVersion() string               { return "tidewater-evm" }
func (web3API) Sha3(data hexutil.Bytes) common.Hash { return crypto.Keccak256Hash(data) }

// invalidParams is an error in the request itself.
type invalidParams struct{ error }

func (invalidParams) ErrorCode() int { return -32602 }
