#include "tools.h"

namespace spillway::bench {

std::string to_json(const Histogram& latencies) {
  const auto at = [&](double fraction) { return latencies.quantile(fraction) / 1.0us; };
  return fmt::format(
      R"({{"count": {}, "p50_us": {:.2f}, "p99_us": {:.2f}, "p999_us": {:.2f}, "longest_us": {:.2f}}})",
      latencies.count(), at(0.5), at(0.99), at(0.999), at(1));
}

}  // namespace spillway::bench

int main(int argc, char** argv) {
  using namespace spillway;
  return Command::main(argc, argv, "Measures Spillway's library.", [](Command program) {
    bench::add_raw_command(program);
    bench::add_library_command(program);
    bench::add_block_command(program);
    bench::add_load_command(program);
    bench::add_freeing_command(program);
    bench::add_sending_command(program);
  });
}
