#include "lab/report/html.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/report/text.h"

namespace seawall::lab {
namespace {

using Json = nlohmann::ordered_json;

// Horizontal positions are percentages and vertical ones pixels, so that labels keep their size on any screen.
constexpr double kPlotTop = 8;
constexpr double kPlotHeight = 100;
constexpr double kActionRowHeight = 16;

constexpr std::string_view kStyle = R"(
body { font: 14px/1.45 system-ui, sans-serif; color: #1c2733; background: #fff; max-width: 1000px; margin: 24px auto;
  padding: 0 16px; overflow-wrap: anywhere }
h1 { font-size: 22px; margin: 0 0 12px } h2 { font-size: 14px; margin: 10px 0 0 }
h1 span { color: #fff; background: #b3261e; border-radius: 4px; padding: 2px 10px; margin-right: 8px }
h1 .PASSED { background: #1b7f4b } h1 .INVALID { background: #9a6700 }
h2 span { display: inline-block; font-weight: 400; margin-left: 14px } h2 span::before { content: "\2501  " }
th, td { text-align: left; vertical-align: top; padding: 1px 16px 1px 0 } th { white-space: nowrap }
#promises td + td { white-space: nowrap } li { white-space: pre-wrap } text { font-size: 12px; fill: #5b6773 }
body > svg { display: block; width: calc(100% - 92px); margin-left: 80px; overflow: visible } svg svg { overflow: visible }
line { stroke: #dde2e7 } path { vector-effect: non-scaling-stroke; fill: none; stroke: currentColor; stroke-width: 1.6; stroke-linecap: round }
rect { fill: #c2410c } rect.push { fill: #6d28d9 } rect.upgrade, rect.drain { fill: #0e7490 }
.bands { opacity: 0.08 } .series-0 { color: #1d4ed8 } .series-1 { color: #d97706 }
path.series-0 { stroke-width: 3.5 }
@media (max-width: 600px) { th, td { display: block } td { padding-bottom: 6px } .minor { display: none } }
)";

struct Series {
  const char* key;
  const char* label;
};

struct Chart {
  const char* title;
  std::vector<Series> series;
  std::string (*format_value)(double) = format_quantity;
};

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

/// Returns the smallest of 1, 2 and 5 times a power of ten that is at least `value`.
double round_up_to_step(double value) {
  const double power = std::pow(10, std::floor(std::log10(value)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= value) return factor * power;
  }
  return 10 * power;
}

/// Draws the charts of one report on a common time axis.
class TimelinePainter {
 public:
  explicit TimelinePainter(const Json& report)
      : rows_(report.at("timeline")), actions_(report.at("actions")), seconds_(rows_.back().at("seconds")) {}

  std::string draw_chart(const Chart& chart) const {
    double value_max = 1;
    for (const Series& series : chart.series) {
      for (const Json& row : rows_) {
        if (row.at(series.key).is_number()) value_max = std::max(value_max, row.at(series.key).get<double>());
      }
    }
    const double step = round_up_to_step(std::max(value_max / 4, 1.0));
    const int step_count = static_cast<int>(std::ceil(value_max / step));
    std::string legend;
    std::string shapes = draw_bands() + draw_time_axis(kPlotTop + kPlotHeight);
    for (int index = 0; index <= step_count; ++index) {
      shapes += fmt::format(
          R"(<line x2="100%" y1="{0:.1f}" y2="{0:.1f}"/><text y="{0:.1f}" dx="-6" dy="4" text-anchor="end">{1}</text>)",
          get_y(index, step_count), chart.format_value(step * index));
    }
    for (size_t index = 0; index < chart.series.size(); ++index) {
      legend += fmt::format(R"(<span class="series-{}">{}</span>)", index, chart.series[index].label);
      shapes += fmt::format(
          R"(<svg viewBox="0 0 100 1" height="1" preserveAspectRatio="none"><path class="series-{}" d="{}"/></svg>)",
          index, trace_series(chart.series[index].key, step * step_count));
    }
    return wrap_figure(chart.title, legend, kPlotTop + kPlotHeight, shapes);
  }

  /// Draws one row of bars per kind of action.
  std::string draw_actions() const {
    std::vector<std::string> kinds;
    std::string shapes;
    for (const Json& action : actions_) {
      const auto kind = action.at("kind").get<std::string>();
      const auto row = static_cast<size_t>(std::ranges::find(kinds, kind) - kinds.begin());
      const double top = kPlotTop + static_cast<double>(row) * kActionRowHeight;
      if (row == kinds.size()) {
        kinds.push_back(kind);
        shapes += fmt::format(R"(<text x="-80" y="{}">{}</text>)", top + 10, escape_html(kind));
      }
      shapes += draw_action(action, top, kActionRowHeight - 4);
    }
    const double bottom = kPlotTop + static_cast<double>(kinds.size()) * kActionRowHeight;
    return kinds.empty() ? "" : wrap_figure("Faults and rule pushes", "", bottom, draw_time_axis(bottom) + shapes);
  }

 private:
  double get_x(double seconds) const { return 100 * seconds / seconds_; }
  static double get_y(double value, double value_max) { return kPlotTop + kPlotHeight * (1 - value / value_max); }

  static std::string wrap_figure(const char* title, const std::string& legend, double bottom,
                                 const std::string& shapes) {
    return fmt::format(R"(<h2>{0}{1}</h2><svg role="img" aria-label="{0}" height="{2}">{3}</svg>)", title, legend,
                       bottom + 20, shapes);
  }

  std::string draw_action(const Json& action, double top, double height) const {
    const double left = get_x(action.at("start_seconds"));
    return fmt::format(R"(<rect class="{}" x="{:.2f}%" width="{:.2f}%" y="{}" height="{}"><title>{}</title></rect>)",
                       escape_html(action.at("kind")), left, std::max(get_x(action.at("end_seconds")) - left, 0.4), top,
                       height, escape_html(action.at("description")));
  }

  std::string draw_bands() const {
    std::string shapes;
    for (const Json& action : actions_) shapes += draw_action(action, kPlotTop, kPlotHeight);
    return fmt::format(R"(<g class="bands">{}</g>)", shapes);
  }

  std::string draw_time_axis(double bottom) const {
    std::string shapes;
    const double step = round_up_to_step(seconds_ / 12);
    for (int index = 0; index * step <= seconds_; ++index) {
      shapes += fmt::format(R"(<text class="{}" x="{:.2f}%" y="{}" text-anchor="middle">{:g} s</text>)",
                            index % 2 == 0 ? "major" : "minor", get_x(index * step), bottom + 15, index * step);
    }
    return shapes;
  }

  /// Interrupts the line where a row has no value.
  std::string trace_series(const char* key, double value_max) const {
    std::string path;
    bool is_connected = false;
    for (const Json& row : rows_) {
      if (row.at(key).is_number()) {
        path += fmt::format("{}{:.2f} {:.1f}{}", is_connected ? 'L' : 'M', get_x(row.at("seconds")),
                            get_y(row.at(key), value_max), is_connected ? "" : "h0");
      }
      is_connected = row.at(key).is_number();
    }
    return path;
  }

  const Json& rows_;
  const Json& actions_;
  double seconds_;
};

std::string format_promises(const Json& report) {
  constexpr std::array<std::pair<const char*, const char*>, 7> kPromises{{
      {"Establishment", "Every filter forwards a new session within 250 ms, and no fault or upgrade drops it."},
      {"Rejoin", "A restarted filter gets no traffic until it has every session."},
      {"Rules", "A rule set runs as a whole, and a filter never returns to an older one."},
      {"Pressure", "A flood or a full table evicts no session, and blocks no joins at other services."},
      {"Expiry", "A session expires after its idle timeout, and within twice that time plus 2 s."},
      {"No leaks", "Traffic without a session is dropped, or stays within its budget."},
      {"Half-open flows", "A server's answer to a spoofed packet makes no session."},
  }};
  std::string html = R"(<h2>Promises</h2><table id="promises">)";
  for (size_t number = 1; const auto& [name, text] : kPromises) {
    const Json& check = report.at("checks").at(fmt::format("p{}", number));
    html += fmt::format("<tr><th>P{} {}<td>{}<td>{} violations in {} samples", number++, name, text,
                        check.at("violations").dump(), format_quantity(check.at("samples").get<double>()));
  }
  return html + "</table>";
}

std::string format_timeline(const Json& report) {
  const std::vector<Chart> charts = {
      {"Attack, packets per second", {{"attack_pps", "sent"}, {"attack_forwarded_pps", "forwarded"}}},
      {"Delivery, player packets per second", {{"player_pps", "sent"}, {"player_delivered_pps", "delivered"}}},
      {"Player packets lost per second, counted 1 to 2 s later",
       {{"failover_losses_per_second", "sent to a failed filter"}, {"drops_per_second", "dropped"}}},
      {"Propagation of a new session to every filter",
       {{"propagation_p99_ms", "p99"}, {"propagation_max_ms", "maximum"}},
       format_milliseconds},
      {"Ready nodes", {{"ready_filter_count", "filters"}, {"ready_tracker_count", "trackers"}}},
  };
  const TimelinePainter painter(report);
  std::string html = "<table>";
  for (const auto& [label, figures] : format_figures(report)) {
    html += fmt::format("<tr><th>{}<td>{}", label, escape_html(figures));
  }
  html += "</table>" + format_promises(report) + painter.draw_actions();
  for (const Chart& chart : charts) html += painter.draw_chart(chart);
  html += "<h2>Actions</h2><table>";
  for (const Json& action : report.at("actions")) {
    html += fmt::format("<tr><th>{:.1f} to {:.1f} s<td>{}", action.at("start_seconds").get<double>(),
                        action.at("end_seconds").get<double>(), escape_html(action.at("description")));
  }
  return html + "</table>";
}

}  // namespace

std::string format_html(const Json& report) {
  std::string problems;
  for (const std::string& problem : list_problems(report)) problems += "<li>" + escape_html(problem);
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{0}: {1}</title><style>{2}</style>
<h1><span class="{1}">{1}</span> {0}</h1>
<p>Seawall lab report: {3} trackers, {4} filters, seed {5}, scale {6:g}, {7} packet path.</p>
<ul>{8}</ul>
{9}
</html>
)",
                     escape_html(report.at("scenario")), format_outcome(report), kStyle,
                     report.at("tracker_count").dump(), report.at("filter_count").dump(), report.at("seed").dump(),
                     report.at("scale").get<double>(), report.at("is_batched").get<bool>() ? "batched" : "per-packet",
                     problems, report.at("timeline").empty() ? "" : format_timeline(report));
}

}  // namespace seawall::lab
