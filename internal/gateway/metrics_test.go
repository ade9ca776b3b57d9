package gateway_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/gateway"
	"tidewater/internal/gateway/gatewaytest"
	"tidewater/protocol"
)

// fickle is a node that takes back every admission, with each of its codes.
type fickle struct {
	gateway.Backend
	codes []protocol.Code
}

func (f fickle) Receive() gateway.Ticket { return f }

func (f fickle) Stamp() protocol.Stamp { return f.State().Clock }

func (f fickle) Done(s gateway.Submission) {
	var refusals []protocol.Refusal
	for _, item := range s.Txs {
		for _, code := range f.codes {
			refusals = append(refusals, protocol.Refusal{ID: item.ID, Code: code})
		}
	}
	s.Refuse(refusals)
}

func TestLateRefusalsAreCounted(t *testing.T) {
	const unknown = protocol.CodeInternal + 1 // a follower passes on whatever its operators say
	var registries []*prometheus.Registry
	network := gatewaytest.Start(t, func(config *gateway.Config) {
		registry := prometheus.NewRegistry()
		config.Backend, config.Metrics = fickle{config.Backend, []protocol.Code{unknown, protocol.CodeBehind}}, registry
		registries = append(registries, registry)
	})
	s := connect(t, network)
	s.submit(network.Sign(1, 8), network.Sign(2, 8))
	expect[*protocol.Refusals](s)
	families, err := registries[0].Gather()
	if err != nil {
		t.Fatal(err)
	}
	counted := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if count := metric.GetCounter().GetValue(); family.GetName() == "tidewater_gateway_refusals_total" && count > 0 {
				counted[metric.GetLabel()[0].GetValue()] = count
			}
		}
	}
	if len(counted) != 1 || counted["behind"] != 2 {
		t.Errorf("counted %v", counted)
	}
}
