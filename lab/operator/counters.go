package operator

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tidewater/lab/record"
)

// Counters reads a process's metrics. A counter that the process lacks is 0.
func Counters(ctx context.Context, admin string) (c record.Counters, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+"/metrics", nil)
	if err != nil {
		return c, err
	}
	request.Header.Set("Accept-Encoding", "identity") // compressing would count as the operator's work
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return c, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return c, fmt.Errorf("the metrics at %s: %s", admin, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return c, fmt.Errorf("the metrics at %s: %w", admin, err)
	}
	total := func(name string) (sum uint64) {
		for _, metric := range families[name].GetMetric() {
			sum += uint64(metric.GetCounter().GetValue())
		}
		return sum
	}
	for _, metric := range families["tidewater_work_seconds"].GetMetric() {
		if metric.GetLabel()[0].GetValue() == "turn" {
			c.Voting = time.Duration(metric.GetHistogram().GetSampleSum() * float64(time.Second))
		}
	}
	c.Frames, c.LateFrames = total("tidewater_frames_total"), total("tidewater_late_frames_total")
	c.FrameBytes = total("tidewater_frame_bytes_total")
	return c, nil
}
