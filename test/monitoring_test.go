package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/protocol"
)

const monitoringDir = "../deploy/monitoring"

var (
	selectorPattern = regexp.MustCompile(`\b((?:tidewater|process|go)_\w+)(\{[^}]*\})?`)
	matcherPattern  = regexp.MustCompile(`(\w+)!?="([^"$]*)"`) // a dashboard variable is not the node's label
	legendPattern   = regexp.MustCompile(`\{\{(\w+)\}\}`)
	sentencePattern = regexp.MustCompile(`^[A-Z0-9]\S* .+\.$`)
	suffixPattern   = regexp.MustCompile(`_(bucket|sum|count)$`)
)

type query struct{ Expr, LegendFormat string }

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

func dashboardQueries(t *testing.T) (queries []query) {
	t.Helper()
	var dashboard struct{ Panels []struct{ Targets []query } }
	must(t, json.Unmarshal([]byte(readText(t, monitoringDir, "dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		queries = append(queries, panel.Targets...)
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func (n *network) scrape(t *testing.T, operator int) map[string]*dto.MetricFamily {
	t.Helper()
	settings, err := config.Load(n.ConfigPath(operator), config.Settings{})
	must(t, err)
	return scrape(t, settings.AdminListen)
}

func scrape(t *testing.T, admin string) map[string]*dto.MetricFamily {
	t.Helper()
	response, err := http.Get("http://" + admin + "/metrics")
	must(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	must(t, err)
	return families
}

// hasLabel takes an empty value to mean any.
func hasLabel(family *dto.MetricFamily, name, value string) bool {
	return slices.ContainsFunc(family.Metric, func(metric *dto.Metric) bool {
		return slices.ContainsFunc(metric.Label, func(label *dto.LabelPair) bool {
			return label.GetName() == name && (value == "" || label.GetValue() == value)
		})
	})
}

func TestMonitoringNamesOnlyWhatANodeServes(t *testing.T) {
	absent := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(absent.Close)
	network := startDoors(t, 1)
	setBucket(t, network.Network, 4, absent.URL+"/history", buckettest.KeyFile)
	must(t, network.Stop(4))
	network.restart(t, 4)
	served := scrape(t, doorSettings(t, network.Network, 0, 0).AdminListen)
	maps.Copy(served, network.scrape(t, 4))
	maps.Copy(served, network.scrape(t, 0))

	manual := readText(t, "../docs/monitoring.md")
	for _, q := range append(dashboardQueries(t), query{Expr: readText(t, monitoringDir, "alerts.yml")}, query{Expr: manual}) {
		for _, selector := range selectorPattern.FindAllStringSubmatch(q.Expr, -1) {
			family := served[selector[1]]
			if histogram := served[suffixPattern.ReplaceAllString(selector[1], "")]; histogram.GetType() == dto.MetricType_HISTOGRAM {
				family = histogram
			}
			if family == nil {
				t.Errorf("no node serves %s", selector[1])
				continue
			}
			for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
				if !hasLabel(family, matcher[1], matcher[2]) {
					t.Errorf("%s has no series with %s", selector[1], matcher[0])
				}
			}
			for _, legend := range legendPattern.FindAllStringSubmatch(q.LegendFormat, -1) {
				if !hasLabel(family, legend[1], "") {
					t.Errorf("%s has no label %s", selector[1], legend[1])
				}
			}
		}
	}
	// The manual lists few metrics, and leaves the rest to their help texts.
	described := map[string]string{}
	for name, family := range served {
		help := family.GetHelp()
		if help == "" || strings.HasPrefix(name, "tidewater_") && (!sentencePattern.MatchString(help) || described[help] != "") {
			t.Errorf("%s does not describe itself in a sentence of its own: %q", name, help)
		}
		described[help] = name
	}

	// Blocks that a node replays late are not sampled, so keep the pairs coming.
	c, nonce := dialUnordered(t, network.Genesis), uint64(0)
	eventually(t, "pairs are sampled", func() bool {
		nonce += 2
		must(t, c.Send(client.Batch{Txs: []protocol.Tx{sign(t, c, nonce, ""), sign(t, c, nonce+1, "")}, Done: func([]client.Outcome) {}}))
		return network.scrape(t, 0)["tidewater_lane_pairs_total"].Metric[0].Counter.GetValue() > 0
	})
	eventually(t, "nothing is pending", func() bool {
		return network.scrape(t, 0)["tidewater_oldest_pending_age_seconds"].Metric[0].Gauge.GetValue() == 0
	})
}

func TestMonitoringPassesPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	// promtool reads no dashboards, so its queries go in as rules.
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, q := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, strings.ReplaceAll(q.Expr, "$__rate_interval", "1m"))
	}
	rulesPath := filepath.Join(t.TempDir(), "dashboard.yml")
	must(t, os.WriteFile(rulesPath, []byte(rules), 0o600))
	for _, arguments := range [][]string{{"check", "config", "prometheus.yml"}, {"test", "rules", "alerts_test.yml"}, {"check", "rules", rulesPath}} {
		command := exec.CommandContext(within(t), "promtool", arguments...)
		command.Dir = monitoringDir
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
	cases := readText(t, monitoringDir, "alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readText(t, monitoringDir, "alerts.yml"), -1) {
		if !strings.Contains(cases, `alertname="`+alert[1]+`"`) {
			t.Errorf("%s has no test", alert[1])
		}
	}
}
