#include "monitor/logging.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "base/log.h"

namespace tessera::monitor {
namespace {

class Sink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    write_log({line.data(), line.size() - 1});
  }
  void flush_() override {}
};

}  // namespace

void start_logging(const std::string& source) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(source, std::make_shared<Sink>()));
  spdlog::set_pattern("%Y-%m-%d %T.%e %n %l: %v");
}

}  // namespace tessera::monitor
