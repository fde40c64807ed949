#include "sim/chaos/command.h"
#include "sim/fleet/command.h"

int main(int argc, char** argv) {
  using namespace spillway;
  return Command::main(argc, argv, "Runs Spillway's donors and volumes in a simulated world.",
                       [](Command program) {
                         sim::add_chaos_command(program);
                         sim::add_fleet_command(program);
                       });
}
