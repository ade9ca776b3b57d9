package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Sizes in SVG units.
const (
	wideChart   = 1080.0
	narrowChart = 530.0
	plotLeft    = 68.0
	plotRight   = 20.0 // a margin
	plotTop     = 26.0
	plotBottom  = 216.0
	axisHeight  = 28.0
	spanHeight  = 17.0
	letterWidth = 6.8 // a generous mean, to keep labels from colliding
)

// scale maps values onto 0..1.
type scale struct {
	place func(float64) float64
	ticks []tick
}

type tick struct {
	At    float64
	Label string
}

func label(format string, v float64) string {
	if format == "" {
		return short(v)
	}
	return fmt.Sprintf(format, math.Round(v*1000)/1000)
}

func short(v float64) string {
	for _, unit := range []struct {
		size float64
		name string
	}{{1e6, "M"}, {1e3, "k"}} {
		if v >= unit.size {
			return strconv.FormatFloat(math.Floor(v/unit.size*10)/10, 'f', -1, 64) + unit.name
		}
	}
	return label("%g", v)
}

// linear runs from 0 to top, with ticks at round steps.
func linear(top float64, format string) scale {
	top = max(top, 1)
	step := math.Pow(10, math.Floor(math.Log10(top/6)))
	for _, factor := range []float64{2, 2.5, 2} {
		if top/step > 7 {
			step *= factor
		}
	}
	s := scale{place: func(v float64) float64 { return v / top }}
	for i := 0.0; i*step <= top; i++ {
		s.ticks = append(s.ticks, tick{i * step, label(format, i*step)})
	}
	return s
}

// logarithmic runs over the whole powers of ten that hold low and high.
func logarithmic(low, high float64, format string) scale {
	first := math.Floor(math.Log10(max(low, 1)))
	last := max(math.Ceil(math.Log10(max(high, 1))), first+1)
	s := scale{place: func(v float64) float64 { return (math.Log10(max(v, 1)) - first) / (last - first) }}
	for power := first; power <= last; power++ {
		s.ticks = append(s.ticks, tick{math.Pow(10, power), label(format, math.Pow(10, power))})
	}
	return s
}

// categories gives label i the values from i to i+1, and names at most nine.
func categories(labels []string) scale {
	s := scale{place: func(v float64) float64 { return v / float64(len(labels)) }}
	for i := 0; i < len(labels); i += (len(labels) + 8) / 9 {
		s.ticks = append(s.ticks, tick{float64(i) + 0.5, labels[i]})
	}
	return s
}

type point struct {
	x, y   float64
	absent bool
}

func (p point) drawn() bool { return !p.absent && !math.IsInf(p.y, 0) }

func highest(series ...[]point) (top float64) {
	for _, p := range slices.Concat(series...) {
		if p.drawn() {
			top = max(top, p.y)
		}
	}
	return top
}

func lowest(points []point) float64 {
	low := highest(points)
	for _, p := range points {
		if p.drawn() {
			low = min(low, p.y)
		}
	}
	return low
}

// chart is geometry, in SVG units, for the template to draw.
type chart struct {
	Title                    string
	Width, Height            float64
	Left, Right, Top, Bottom float64
	XTicks, YTicks           []tick
	Dividers                 []tick
	Shades, Spans, Bars      []box
	Lines                    []line

	x, y    scale
	spanEnd []float64 // of each row of spans
}

type box struct {
	X, Y, Width, Height float64
	Label               string
	LabelX              float64
}

type line struct {
	Name, Colour string
	Path, Dots   string
}

func newChart(title string, width float64, x, y scale) *chart {
	c := &chart{Title: title, Width: width, Height: plotBottom + axisHeight, x: x, y: y,
		Left: plotLeft, Right: width - plotRight, Top: plotTop, Bottom: plotBottom}
	for _, t := range x.ticks {
		c.XTicks = append(c.XTicks, tick{c.across(t.At), t.Label})
	}
	for _, t := range y.ticks {
		c.YTicks = append(c.YTicks, tick{c.up(t.At), t.Label})
	}
	return c
}

func between(from, to, share float64) float64 {
	return math.Round(10*(from+(to-from)*min(max(share, 0), 1))) / 10
}

func (c *chart) across(v float64) float64 { return between(c.Left, c.Right, c.x.place(v)) }
func (c *chart) up(v float64) float64     { return between(c.Bottom, c.Top, c.y.place(v)) }

// line joins the points, and breaks where one is absent or infinite.
func (c *chart) line(name, colour string, points []point) {
	var path, dots strings.Builder
	for i, p := range points {
		if !p.drawn() {
			continue
		}
		at := fmt.Sprintf("%g %g", c.across(p.x), c.up(p.y))
		if i > 0 && points[i-1].drawn() {
			path.WriteString("L" + at)
		} else {
			path.WriteString("M" + at + "h0") // a round cap makes a lone point visible
		}
		if len(points) <= 30 {
			dots.WriteString("M" + at + "h0")
		}
	}
	if path.Len() > 0 {
		c.Lines = append(c.Lines, line{name, colour, path.String(), dots.String()})
	}
}

// flag marks the infinite points along the top.
func (c *chart) flag(name string, points []point) {
	var dots strings.Builder
	for _, p := range points {
		if math.IsInf(p.y, 1) {
			fmt.Fprintf(&dots, "M%g %gh0", c.across(p.x), c.Top)
		}
	}
	if dots.Len() > 0 {
		c.Lines = append(c.Lines, line{Name: name, Colour: "red", Dots: dots.String()})
	}
}

// divide starts a stretch with a rule, and with as much of its name as fits.
func (c *chart) divide(from, to float64, name string) {
	letters, room := []rune(name), int((c.across(to)-c.across(from))/letterWidth)
	if len(letters) > room {
		name = string(letters[:max(room-1, 0)]) + "…"
	}
	c.Dividers = append(c.Dividers, tick{c.across(from), name})
}

func (c *chart) stretch(from, to float64) box {
	return box{X: c.across(from), Y: c.Top, Width: max(c.across(to)-c.across(from), 2), Height: c.Bottom - c.Top}
}

func (c *chart) shade(from, to float64) {
	if b := c.stretch(from, to); !slices.Contains(c.Shades, b) {
		c.Shades = append(c.Shades, b)
	}
}

// span names a stretch underneath the axis, in the first row with room for it.
func (c *chart) span(from, to float64, name string) {
	b := c.stretch(from, to)
	width := letterWidth * float64(len(name)+1)
	b.LabelX = math.Round(max(min(b.X, c.Width-width), 0))
	row := slices.IndexFunc(c.spanEnd, func(end float64) bool { return end <= b.LabelX })
	if row < 0 {
		row, c.spanEnd = len(c.spanEnd), append(c.spanEnd, 0)
		c.Height += spanHeight
	}
	c.spanEnd[row] = max(b.X+b.Width, b.LabelX+width)
	b.Y, b.Height, b.Label = plotBottom+axisHeight+spanHeight*float64(row), spanHeight-2, name
	c.Spans = append(c.Spans, b)
}

func (c *chart) bar(category int, value float64, name string) {
	if value > 0 {
		b := c.stretch(float64(category)+0.15, float64(category)+0.85)
		b.Y = min(c.up(value), c.Bottom-1)
		b.Height, b.Label = c.Bottom-b.Y, name
		c.Bars = append(c.Bars, b)
	}
}
