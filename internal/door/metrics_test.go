package door_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// fickle is a node that takes back every admission, with each of its codes.
type fickle struct {
	desk.Backend
	codes []protocol.Code
}

func (f fickle) Draft(frames []desk.Frame) desk.Draft {
	for _, frame := range frames {
		var refusals []protocol.Refusal
		for _, item := range frame.Items {
			for _, code := range f.codes {
				refusals = append(refusals, protocol.Refusal{ID: item.ID, Code: code})
			}
		}
		frame.Client.Refuse(refusals)
	}
	return nil
}

func TestLateRefusalsAreCounted(t *testing.T) {
	const unknown = protocol.LastCode + 1 // a follower passes on whatever its operators say
	var registries []*prometheus.Registry
	network := doortest.Start(t, func(_ *door.Config, config *desk.Config) {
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
