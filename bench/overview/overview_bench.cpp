// What the overview costs a slow path's thread: overview_bench [CLIENTS]
// It plays a day's blocks, 30 s of calm, and a hijack of four clients in five.
#include <fmt/format.h>

#include <ctime>

#include "overview/views/page.h"
#include "overview/views/summary.h"

namespace tessera::overview {
namespace {

// Processor time, so that other work on the host does not count.
double ms_for(const std::function<void()>& work) {
  const std::clock_t before = std::clock();
  work();
  return 1e3 * static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
}

void run(uint64_t clients) {
  Overview overview(0, std::make_shared<wire::Roster>(wire::Roster{.relays = {{0}}}), 1,
                    [](const News&) {});
  Instant now{1h};
  ledger::Hash tip;
  for (uint64_t height = 0; height < BlockLog::kRecent; ++height) {
    tip = ledger::sha256(bytes_of(height));
    for (uint8_t relay = 0; relay < 8; ++relay)
      overview.on_passage({.hash = tip, .passages = {{relay, now, now, now, now}}});
    overview.tick({.advertising = true}, now += 1s);
  }
  const auto play = [&](const char* name, bool hijacked) {
    constexpr int kSeconds = 30;
    double reports_ms = 0;
    std::vector<double> ticks_ms;
    for (int second = 0; second < kSeconds; ++second) {
      now += 1s;
      reports_ms += ms_for([&] {
        for (uint64_t id = second % 6; id < clients; id += 6) {
          wire::Report report{wire::siphash({}, bytes_of(id)),
                              static_cast<uint32_t>(now.time_since_epoch() / 100ms)};
          report.blocks = {{wire::short_name(tip), 100}};
          if (hijacked && id % 5 != 0) report.route = wire::Report::Route::neighbours;
          for (int relay = 0; relay < 2 && !(hijacked && id % 50 == 1); ++relay)
            overview.on_report(report, wire::kIpv4Network | (id / 3 * 37) << 24, "", now);
        }
      });
      ticks_ms.push_back(ms_for([&] { overview.tick({.advertising = true}, now); }));
    }
    std::ranges::sort(ticks_ms);
    fmt::print("{}: reports {:.2f} ms/s; a tick {:.2f} ms, at worst {:.2f}\n", name,
               reports_ms / kSeconds, ticks_ms[kSeconds / 2], ticks_ms.back());
  };
  play("calm", false);
  play("hijack", true);
  fmt::print("a scrape: {:.2f} ms\n", ms_for([&] { summary_of(overview, now); }));
  Bytes bytes;
  for (const auto& [name, part] :
       {std::pair("the record", Overview::Part::all), {"findings", Overview::Part::findings}}) {
    const double ms =
        ms_for([&, which = part] { bytes = to_bytes(overview.record(which, now, {})); });
    fmt::print("{}: {:.2f} ms, {} bytes\n", name, ms, bytes.size());
  }
  fmt::print("`report --html`, in its own process: {:.2f} ms\n",
             ms_for([&] { page_of(report_of(parse_record(bytes).value_or(Record{}), kHistory)); }));
}

}  // namespace
}  // namespace tessera::overview

int main(int argc, char** argv) {
  tessera::overview::run(argc > 1 ? std::strtoull(argv[1], nullptr, 10) : 70'000);
}
