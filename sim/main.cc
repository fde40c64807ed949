#include "sim/chaos/command.h"
#include "sim/cheap_keys.h"
#include "sim/fleet/command.h"
#include "sim/revival_timing.h"

int main(int argc, char** argv) {
  using namespace spillway;
  sim::use_cheap_keys();
  return Command::main(argc, argv, "Runs Spillway's donors and volumes in a simulated world.",
                       [](Command program) {
                         sim::add_chaos_command(program);
                         sim::add_fleet_command(program);
                         sim::add_revival_command(program);
                       });
}
