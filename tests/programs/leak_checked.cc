// Fills as many MiB as its argument says, and ends with all of them reachable. It is linked with
// LeakSanitizer, which then stops every thread and reads the whole heap.

#include <string>
#include <vector>

std::vector<std::string>* blocks = nullptr;

int main(int, char** arguments) {
  blocks = new std::vector(std::stoul(arguments[1]) * 16, std::string(64 << 10, 'x'));
}
